"""The one-way delays of a sample of all segments, and the intervals in which a machine's are long.

Both ends select the same segments by a hash, so only the sample is exchanged.
"""
import statistics
from collections import defaultdict
from typing import NamedTuple

from call_tracer import Interval, Record, merge_intervals
from packet_capture import PacketCapture

SAMPLE_PERIOD = 32
WINDOW_US = 20_000
# A window is congested if its median delay is this many times that of all segments.
CONGESTION_FACTOR = 4
MIN_WINDOW_SAMPLE_COUNT = 2


class Transit(NamedTuple):
    sender: int
    receiver: int
    send_us: int
    duration_us: int


def sample_segments(capture: PacketCapture) -> dict[str, list[tuple[int, int]]]:
    """The key and the time of each sampled segment, by direction."""
    samples: dict[str, list[tuple[int, int]]] = {"sent": [], "received": []}
    for flow, segments in capture.segments.items():
        if capture.address not in (flow[0], flow[2]):
            continue
        samples["sent" if flow[0] == capture.address else "received"] += [
            (key >> 20, segment.time_us)
            for segment in reversed(segments)  # In a dictionary, the first transmission remains.
            if (key := hash((flow, segment.sequence)) >> 8) % SAMPLE_PERIOD == 0
        ]
    return samples


def join_samples(samples_by_machine: list[Record]) -> list[Transit]:
    sends = {
        key: (sender, time_us)
        for sender, samples in enumerate(samples_by_machine)
        for key, time_us in samples.get("sent", [])
    }
    return [
        Transit(send[0], receiver, send[1], time_us - send[1])
        for receiver, samples in enumerate(samples_by_machine)
        for key, time_us in dict(samples.get("received", [])).items()
        if (send := sends.get(key))
    ]


def list_congested_windows(transits: list[Transit], limit_us: float) -> list[Interval]:
    windows = defaultdict(list)
    for transit in transits:
        windows[transit.send_us // WINDOW_US].append(transit.duration_us)
    return merge_intervals(
        (index * WINDOW_US, (index + 1) * WINDOW_US + median_us)
        for index, durations_us in windows.items()
        if len(durations_us) >= MIN_WINDOW_SAMPLE_COUNT
        and (median_us := statistics.median_low(durations_us)) > limit_us
    )


def add_transit_figures(machines: list[Record], transits: list[Transit]) -> None:
    if not transits:
        return
    limit_us = CONGESTION_FACTOR * statistics.median(row.duration_us for row in transits)
    groups = defaultdict(list)
    for transit in transits:
        groups[transit.sender, "send"].append(transit)
        groups[transit.receiver, "receive"].append(transit)
    for (index, direction), members in groups.items():
        machine = machines[index]
        machine["incidents"][f"{direction} queue"] = list_congested_windows(members, limit_us)
        machine[f"{direction}_ms"] = statistics.median(row.duration_us for row in members) / 1000
