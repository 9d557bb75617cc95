#!/usr/bin/env python3
"""Measures whether this machine is impaired during a run, by a slow echo against several others.

Prints the longest delay in microseconds from a message's scheduled time to its first echo. A
stall of one peer therefore does not count against this machine.
"""
import argparse
import select
import socket

from machine_group import connect_with_retries, get_wall_us

MESSAGE_SIZE = 128  # Of `canopy_probe echo-server`.
PERIOD_US = 20_000
TIMEOUT_SECONDS = 60
IMPAIRED_DELAY_US = 100_000


def measure_longest_delay_us(peers: list[tuple[str, int]], start_us: int, end_us: int) -> int:
    received_sizes = {connect_with_retries(peer): 0 for peer in peers}
    for connection in received_sizes:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    times_us = range(start_us, end_us, PERIOD_US)
    sent_count = answered_count = longest_delay_us = 0
    while answered_count < len(times_us):
        timeout_seconds: float = TIMEOUT_SECONDS
        if sent_count < len(times_us):
            timeout_seconds = max(0, times_us[sent_count] - get_wall_us()) / 1e6
        readable = select.select(list(received_sizes), [], [], timeout_seconds)[0]
        for connection in readable:
            if not (data := connection.recv(65536)):
                raise ConnectionError(f"{connection.getpeername()} has closed the connection")
            received_sizes[connection] += len(data)
        if (count := max(received_sizes.values()) // MESSAGE_SIZE) > answered_count:
            longest_delay_us = max(longest_delay_us, get_wall_us() - times_us[answered_count])
            answered_count = count
        if sent_count < len(times_us) and get_wall_us() >= times_us[sent_count]:
            for connection in received_sizes:
                connection.sendall(bytes(MESSAGE_SIZE))
            sent_count += 1
        elif not readable and sent_count == len(times_us):
            raise TimeoutError(f"none of {peers} has answered for {TIMEOUT_SECONDS} s")
    return longest_delay_us


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+")
    for option in ("--port", "--start-us", "--end-us"):
        parser.add_argument(option, type=int, required=True)
    arguments = parser.parse_args()
    addresses = [(host, arguments.port) for host in arguments.hosts]
    print(measure_longest_delay_us(addresses, arguments.start_us, arguments.end_us))
