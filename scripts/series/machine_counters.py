"""The kernel's counters of one machine."""
import contextlib
import os
import socket
import struct
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
NETWORK_COUNTERS = ("OutSegs",
                    "RetransSegs", "TCPTimeouts", "TCPDSACKRecv", "TCPBacklogDrop", "ListenDrops")

# The local address, the local port, the remote address and the remote port.
Flow = tuple[int, int, int, int]


def read_process_states() -> dict[int, tuple[str, list[str]]]:
    """The name and the remaining fields of /proc/PID/stat, by process id."""
    states = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            head, _, tail = path.read_text().rpartition(")")
        except OSError:
            continue  # The process has exited.
        states[int(path.parent.name)] = (head.partition("(")[2], tail.split())
    return states


def read_counters() -> Counter[str]:
    """TCP counters, dropped packets, and clock ticks by CPU state and by process name."""
    counters: Counter[str] = Counter()
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters.update({f"cpu.{state}": int(count) for state, count in zip(CPU_STATES, ticks)})
    text = Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()
    lines = text.splitlines()
    for names, values in zip(lines[::2], lines[1::2]):
        for name, value in zip(names.split(), values.split()):
            if name in NETWORK_COUNTERS:
                counters[name] = int(value)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        fields = line.partition(":")[2].split()
        counters["dropped_packets"] += int(fields[3]) + int(fields[11])
    for name, fields in read_process_states().values():
        counters[f"process.{name}"] += int(fields[11]) + int(fields[12])
    return counters


def read_process_usage(process_id: int) -> dict[str, float]:
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    fields = dict(line.split(":", 1) for line in lines)
    return {"resident_mib": int(fields["VmRSS"].split()[0]) / 1024,
            "threads": int(fields["Threads"]),
            "descriptors": len(os.listdir(f"/proc/{process_id}/fd"))}


def list_child_connections(parent_id: int) -> dict[int, list[Flow]]:
    """The IPv4 connections of each child of a process, in the order of their creation."""
    flows_by_link = {}
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        fields = line.split()
        local, local_port, remote, remote_port = (
            int(text, 16) for text in f"{fields[1]}:{fields[2]}".split(":")
        )
        flow = (socket.ntohl(local), local_port, socket.ntohl(remote), remote_port)
        flows_by_link[f"socket:[{fields[9]}]"] = flow
    children = sorted(
        (int(fields[19]), process_id)
        for process_id, (_, fields) in read_process_states().items()
        if int(fields[1]) == parent_id
    )
    connections: dict[int, list[Flow]] = {}
    for _, child in children:
        connections[child] = []
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
            for path in Path(f"/proc/{child}/fd").iterdir():
                if (link := os.path.realpath(path).rpartition("/")[2]) in flows_by_link:
                    connections[child].append(flows_by_link[link])
    return connections


def resolve_host(host: str) -> int:
    return int(struct.unpack("!I", socket.inet_aton(socket.gethostbyname(host)))[0])
