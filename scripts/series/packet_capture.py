"""The TCP segments that one machine has sent and received, from a capture by tcpdump."""
import struct
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from machine_counters import Flow

FILE_HEADER_SIZE = 24
# Every record has the same size: 16 bytes, a link header of 20, IPv4's 20 and 14 of TCP's.
SNAPSHOT_LENGTH = 54
RECORD_TIME = struct.Struct("=II62x")
RECORD_HEADERS = struct.Struct("!38xH8xIIHHI4xBx")
MIN_RECEIVE_GAP_US = 5000


class Segment(NamedTuple):
    time_us: int
    sequence: int
    size: int


def make_capture_command(port: int, path: Path) -> list[str]:
    options = f"-i any -y LINUX_SLL2 -s {SNAPSHOT_LENGTH} -B 32768 -n -p -Z root".split()
    return ["tcpdump", *options, "-w", str(path), f"ip and tcp port {port}"]


def reverse_flow(flow: Flow) -> Flow:
    return (flow[2], flow[3], flow[0], flow[1])


def get_segment_time(segment: Segment) -> int:
    return segment.time_us


class PacketCapture:
    def __init__(self, path: Path, address: int, convert_time: Callable[[int], int]) -> None:
        # Segments with a payload, by the flow from their sender.
        self.segments: defaultdict[Flow, list[Segment]] = defaultdict(list)
        self.address = address
        self.receive_times_us: list[int] = []
        self.packet_count = 0  # From time 0.
        content = memoryview(path.read_bytes())[FILE_HEADER_SIZE:]
        content = content[: len(content) // RECORD_TIME.size * RECORD_TIME.size]
        for (seconds, microseconds), headers in zip(
            RECORD_TIME.iter_unpack(content), RECORD_HEADERS.iter_unpack(content)
        ):
            length, source, destination, source_port, destination_port, sequence, offset = headers
            time_us = convert_time(seconds * 1_000_000 + microseconds)
            self.packet_count += time_us >= 0
            if destination == address:
                self.receive_times_us.append(time_us)
            if size := length - 20 - 4 * (offset >> 4):
                flow = (source, source_port, destination, destination_port)
                self.segments[flow].append(Segment(time_us, sequence, size))

    def find_first_segment(self, flow: Flow, from_us: int) -> Segment | None:
        segments = self.segments[flow]
        index = bisect_left(segments, from_us, key=get_segment_time)
        return segments[index] if index < len(segments) else None

    def find_last_segment(self, flow: Flow, until_us: int) -> Segment | None:
        index = bisect_right(self.segments[flow], until_us, key=get_segment_time)
        return self.segments[flow][index - 1] if index > 0 else None

    def list_copy_times(self, flow: Flow, sequence: int) -> list[int]:
        """The times of the segments that hold the byte `sequence`."""
        return [
            segment.time_us
            for segment in self.segments[flow]
            if (sequence - segment.sequence) % 2**32 < segment.size
        ]

    def list_receive_gaps(self) -> list[tuple[int, int]]:
        """Intervals without a packet. Under load they show a stall of this machine's network."""
        times = self.receive_times_us
        return [(begin, end) for begin, end in zip(times, times[1:])
                if end - begin >= MIN_RECEIVE_GAP_US]

    def list_retransmissions(self, flow: Flow) -> list[tuple[int, int]]:
        """The times of the first and of a later transmission."""
        first_times_us: dict[int, int] = {}
        intervals = []
        for segment in self.segments[flow]:
            if segment.sequence in first_times_us:
                intervals.append((first_times_us[segment.sequence], segment.time_us))
            first_times_us.setdefault(segment.sequence, segment.time_us)
        return intervals
