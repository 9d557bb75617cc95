"""Barriers, clock probes and the exchange of results between the machines of a series.

Messages are JSON values. No machine executes anything that it receives.
"""
import json
import socket
import struct
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

TIMEOUT_SECONDS = 900
PROBE_COUNT = 20
LENGTH = struct.Struct("!I")


class RunFailure(Exception):
    """A machine has failed in this run. Every machine raises it from the same exchange."""


class GroupDisconnected(Exception):
    """A machine is unreachable, so the series cannot continue."""


def get_wall_us() -> int:
    return time.time_ns() // 1000


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        connection.settimeout(TIMEOUT_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection = connection
        self.reader = connection.makefile("rb")

    def send_value(self, value: Any) -> None:
        body = zlib.compress(json.dumps(value).encode(), 1)
        try:
            self.connection.sendall(LENGTH.pack(len(body)) + body)
        except OSError as error:
            raise GroupDisconnected(f"cannot send to another machine: {error}") from error

    def receive_value(self) -> Any:
        try:
            (size,) = LENGTH.unpack(self.reader.read(LENGTH.size))
            return json.loads(zlib.decompress(self.reader.read(size)))
        except (OSError, struct.error, zlib.error) as error:
            raise GroupDisconnected(f"another machine has left the series: {error}") from error


def connect_with_retries(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address, timeout=5)
        except OSError as error:
            if time.monotonic() > deadline:
                raise GroupDisconnected(f"cannot connect to {address}: {error}") from error
            time.sleep(0.5)


class MachineGroup:
    """All machines call the same methods in the same order. The last one is the coordinator."""

    def __init__(self, address: tuple[str, int], index: int, count: int, plan_digest: str) -> None:
        self.index = index
        self.is_coordinator = index == count - 1
        if not self.is_coordinator:
            self.channels = [Channel(connect_with_retries(address))]
            self.channels[0].send_value([index, plan_digest])
            return
        channels: dict[int, Channel] = {}
        with socket.create_server(address, backlog=count) as listener:
            listener.settimeout(TIMEOUT_SECONDS)
            while len(channels) < count - 1:
                channel = Channel(listener.accept()[0])
                peer, peer_digest = channel.receive_value()
                if peer_digest != plan_digest or peer in channels:
                    raise GroupDisconnected(f"machine {peer} has another plan, or started twice")
                channels[peer] = channel
        self.channels = [channels[peer] for peer in range(count - 1)]

    def exchange_values(
        self, value: Any, distribute: Callable[[list[Any]], list[Any]], error: str = ""
    ) -> Any:
        """On the coordinator, `distribute` maps all machines' values to one result for each."""
        if not self.is_coordinator:
            self.channels[0].send_value([value, error])
            result, error = self.channels[0].receive_value()
        else:
            messages = [channel.receive_value() for channel in self.channels] + [[value, error]]
            errors = [f"machine {peer}: {text}" for peer, (_, text) in enumerate(messages) if text]
            results = [None] * len(messages)
            try:
                if not errors:
                    results = distribute([message[0] for message in messages])
            except Exception as failure:
                errors.append(f"coordinator: {failure!r}")
            error = "; ".join(errors[:3])
            for channel, result in zip(self.channels, results):
                channel.send_value([result, error])
            result = results[-1]
        if error:
            raise RunFailure(error)
        return result

    def broadcast_value(self, compute_value: Callable[[], Any]) -> Any:
        """Runs `compute_value` on the coordinator, once every machine has arrived."""
        return self.exchange_values(None, lambda values: [compute_value()] * len(values))

    def gather_values(self, value: Any, error: str = "") -> list[Any]:
        """Returns all values on the coordinator, and none elsewhere."""
        result: list[Any] = self.exchange_values(
            value, lambda values: [[]] * (len(values) - 1) + [values], error
        )
        return result

    def wait_for_all(self) -> None:
        self.gather_values(None)

    def measure_clock_offset_us(self) -> int:
        """This machine's clock minus the coordinator's, by the shortest of several round trips."""
        self.wait_for_all()
        if self.is_coordinator:
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(probe_clock, self.channels))
            return 0
        while (offset_us := self.channels[0].receive_value()) is None:
            self.channels[0].send_value(get_wall_us())
        return int(offset_us)


def probe_clock(channel: Channel) -> None:
    samples = []
    for _ in range(PROBE_COUNT):
        send_us = get_wall_us()
        channel.send_value(None)
        peer_us = channel.receive_value()
        round_trip_us = get_wall_us() - send_us
        samples.append((round_trip_us, peer_us - send_us - round_trip_us // 2))
    channel.send_value(min(samples)[1])
