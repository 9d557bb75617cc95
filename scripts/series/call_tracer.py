"""Divides the latency of calls into hops, and finds the machine and the cause of each delay.

The packets are encrypted, so calls are matched to segments by their times. Times are in
microseconds from the run's time 0. See docs/benchmarks.md.
"""
import re
import statistics
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple, cast

from machine_counters import Flow
from packet_capture import PacketCapture, reverse_flow

Interval = tuple[int, int]
Record = dict[str, Any]

WRITE_BOUND_US = 300_000
ONSET_US = 1_000_000
TYPICAL_SAMPLE_PERIOD = 250
ONSET_SAMPLE_PERIOD = 20
# A reply is read at once far more reliably than a request is sent at once, because of pacing.
REPLY_DELAY_WEIGHT = 10
MIN_EXPLAINED_SHARE = 0.4  # Of a hop's duration, that an incident must overlap to be its cause.
HOPS = ("client send", "request", "server", "reply", "client receive")
STALLS = ("pause", "receive gap")
SERVER_INCIDENTS = (*STALLS, "receive queue", "send queue", "slow turn", "slow disk-log")
SLOW_STEP = re.compile(r"^(\S+) debug slow (\S+): ([0-9.]+) ms$", re.MULTILINE)


class Call(NamedTuple):
    client: int
    operation: str
    is_write: bool
    time_us: int
    start_us: int
    end_us: int
    tag_index: int = 0  # 0 for the background, or the number of the burst.


def read_calls(path: Path) -> list[Call]:
    rows = (line.split("\t") for line in path.read_text().splitlines())
    return [Call(int(row[0]), row[1], row[2] == "1", *map(int, row[3:])) for row in rows]


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for begin, end in sorted(intervals):
        if merged and begin <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((begin, end))
    return merged


def measure_overlap_us(intervals: list[Interval], begin_us: int, end_us: int) -> int:
    """`intervals` must be sorted and disjoint."""
    first = bisect_left(intervals, begin_us, key=lambda interval: interval[1])
    last = bisect_left(intervals, end_us, key=lambda interval: interval[0])
    return sum(min(end, end_us) - max(begin, begin_us) for begin, end in intervals[first:last])


def read_pauses(path: Path, convert_time: Callable[[int], int]) -> list[list[Interval]]:
    """The pauses of each CPU that had any."""
    pauses = defaultdict(list)
    for line in path.read_text().splitlines():
        cpu, begin_us, end_us = map(int, line.split())
        pauses[cpu].append((convert_time(begin_us), convert_time(end_us)))
    return list(pauses.values())


def count_slow_writes(calls: list[Call], pauses_by_cpu: list[list[Interval]]) -> Counter[str]:
    """A write is excused if it would meet the bound without the pauses of one CPU."""
    counts: Counter[str] = Counter()
    for call in calls:
        excess_us = call.end_us - call.time_us - WRITE_BOUND_US
        if call.is_write and excess_us > 0:
            is_excused = any(
                measure_overlap_us(pauses, call.time_us, call.end_us) >= excess_us
                for pauses in pauses_by_cpu
            )
            counts["excused_writes" if is_excused else "slow_writes"] += 1
    return counts


def read_slow_steps(log: Path, convert_time: Callable[[int], int]) -> dict[str, list[Interval]]:
    steps = defaultdict(list)
    for timestamp, step, milliseconds in SLOW_STEP.findall(log.read_text(errors="replace")):
        end_us = convert_time(round(datetime.fromisoformat(timestamp).timestamp() * 1e6))
        steps[f"slow {step}"].append((end_us - round(float(milliseconds) * 1000), end_us))
    return steps


def match_segments(capture: PacketCapture, flows: list[Flow], call: Call) -> Record:
    """Finds the connection whose request and reply are nearest to the call's start and end."""
    matches = []
    for flow in flows:
        request = capture.find_first_segment(flow, call.start_us)
        reply = capture.find_last_segment(reverse_flow(flow), call.end_us)
        if request and reply and request.time_us < reply.time_us:
            distance = request.time_us + REPLY_DELAY_WEIGHT * (call.end_us - reply.time_us)
            matches.append((distance, flow, request, reply))
    if not matches:
        return call._asdict()
    _, flow, request, reply = min(matches)
    earlier_request = capture.find_last_segment(flow, call.start_us)
    earlier_reply = capture.find_last_segment(reverse_flow(flow), call.start_us)
    return call._asdict() | {
        "flow": flow,
        "request_sequence": request.sequence,
        "reply_sequence": reply.sequence,
        "request_sends_us": capture.list_copy_times(flow, request.sequence),
        "reply_arrival_us": reply.time_us,
        "follows_unanswered_request": bool(
            earlier_request and (not earlier_reply or earlier_reply < earlier_request)
        ),
    }


def find_quiet_start_us(report: Record) -> float:
    """The time from which the report counts calls between bursts."""
    first_burst_seconds: float = min((row["start_s"] for row in report["bursts"]), default=0)
    return max(first_burst_seconds - 1, 0) * 1e6


def select_operations(calls: list[Call], report: Record) -> Iterator[tuple[str, list[Call]]]:
    """Yields a class and a chain: the earlier calls that an operation waited for, and its own."""
    bursts = [(row["start_s"] * 1e6, row["end_s"] * 1e6) for row in report["bursts"]]
    quiet_from_us = find_quiet_start_us(report)
    run_threshold_us = report["run"]["write_p999_ms"] * 1000
    quiet_threshold_us = (report["between_bursts"] or report["run"])["write_p999_ms"] * 1000
    chains: defaultdict[int, list[Call]] = defaultdict(list)
    for index, call in enumerate(calls):
        chain = [earlier for earlier in chains[call.client] if earlier.end_us > call.time_us]
        chains[call.client] = chain = chain + [call]
        is_quiet = call.time_us >= quiet_from_us and not any(
            begin <= call.time_us < end for begin, end in bursts
        )
        threshold_us = quiet_threshold_us if is_quiet else run_threshold_us
        if call.is_write and call.end_us - call.time_us >= threshold_us:
            yield ("slow between bursts" if is_quiet else "slow at other times"), chain
        is_onset = call.tag_index and call.time_us < bursts[call.tag_index - 1][0] + ONSET_US
        if is_onset and call.is_write and index % ONSET_SAMPLE_PERIOD == 0:
            yield "onset", chain
        if is_quiet and index % TYPICAL_SAMPLE_PERIOD == 0:
            yield ("typical write" if call.is_write else "typical read"), [call]


def add_server_times(capture: PacketCapture, call: Record) -> Record:
    flow = cast(Flow, tuple(call["flow"]))
    return {
        "request_arrivals_us": capture.list_copy_times(flow, call["request_sequence"]),
        "reply_sends_us": capture.list_copy_times(reverse_flow(flow), call["reply_sequence"]),
    }


def describe_server_links(capture: PacketCapture, server_addresses: list[int], port: int) -> Record:
    """A server's backups are the two peers to which it sends the most."""
    sizes: Counter[int] = Counter()
    retransmissions: defaultdict[str, list[Interval]] = defaultdict(list)
    for flow, segments in capture.segments.items():
        if flow[0] == capture.address and flow[2] in server_addresses and flow[3] == port:
            peer = server_addresses.index(flow[2])
            sizes[peer] += sum(segment.size for segment in segments)
            retransmissions[f"retransmission to {peer}"] += capture.list_retransmissions(flow)
    return {"backups": [peer for peer, _ in sizes.most_common(2)], "incidents": retransmissions}


class Delay(NamedTuple):
    hop: str
    cause: str
    machine: int
    duration_us: int


def list_hop_boundaries(call: Record) -> list[int]:
    """The times before, between and after HOPS; none if the call's packets were not found."""
    if not call.get("request_arrivals_us") or not call.get("reply_sends_us"):
        return []
    keys = ("request_sends_us", "request_arrivals_us", "reply_sends_us")
    return [call["start_us"], *(call[key][0] for key in keys), call["reply_arrival_us"],
            call["end_us"]]


def list_suspects(call: Record, client: int, machines: list[Record]) -> list[list[Any]]:
    """For each of HOPS, rows of a cause, a machine and a kind of incident, root causes first."""
    server = call["server"]

    def list_rows(role: str, machine: int, *kinds: str) -> list[tuple[str, int, str]]:
        return [(f"{role} {kind}", machine, kind) for kind in kinds]

    stalls = list_rows("server", server, *STALLS) + list_rows("client", client, *STALLS)
    request = list_rows("server", server, "receive queue")
    request += list_rows("client", client, "send queue")
    reply = list_rows("server", server, "send queue") + list_rows("client", client, "receive queue")
    commit = list_rows("primary", server, *SERVER_INCIDENTS)
    for backup in machines[server].get("backups", []):
        commit += list_rows("backup", backup, *SERVER_INCIDENTS)
        commit += [("retransmission", server, f"retransmission to {backup}"),
                   ("retransmission", backup, f"retransmission to {server}")]
    client_pause = [("client pause", client, "pause")]
    return [client_pause, stalls + request, commit, stalls + reply, client_pause]


def explain_call(call: Record, from_us: int, client: int, machines: list[Record]) -> list[Delay]:
    """The delays of the part of `call` after `from_us`."""
    boundaries = list_hop_boundaries(call)
    if not boundaries:
        duration_us = call["end_us"] - max(call["start_us"], from_us)
        return [Delay("unmatched", "unknown", client, duration_us)]
    server = call["server"]
    is_paced = call["follows_unanswered_request"]
    defaults = [("pacing", server) if is_paced else ("forward or scheduling", client),
                ("network", server), ("commit or queueing", server), ("network", server),
                ("scheduling", client)]
    # A segment was lost if its first arrival follows its retransmission.
    resends_us = {"request": call["request_sends_us"][1:], "reply": call["reply_sends_us"][1:]}
    delays = []
    for hop, begin_us, end_us, suspects, (cause, machine) in zip(
        HOPS, boundaries, boundaries[1:], list_suspects(call, client, machines), defaults
    ):
        begin_us = max(begin_us, from_us)
        if end_us <= begin_us:
            continue
        if any(time_us < end_us for time_us in resends_us.get(hop, [])):
            cause = "retransmission"
        for suspect_cause, suspect, kind in suspects:
            incidents = machines[suspect]["incidents"].get(kind, [])
            overlap_us = measure_overlap_us(incidents, begin_us, end_us)
            if overlap_us >= MIN_EXPLAINED_SHARE * (end_us - begin_us):
                cause, machine = suspect_cause, suspect
                break
        delays.append(Delay(hop, cause, machine, end_us - begin_us))
    return delays


def explain_operation(operation: Record, machines: list[Record]) -> Counter[tuple[str, str, int]]:
    """Microseconds by hop, cause and machine."""
    client = operation["machine"]
    from_us = operation["chain"][-1]["time_us"]
    durations: Counter[tuple[str, str, int]] = Counter()
    for call in operation["chain"]:
        if call["start_us"] > from_us:
            pause_us = measure_overlap_us(
                machines[client]["incidents"]["pause"], from_us, call["start_us"]
            )
            is_paused = pause_us >= MIN_EXPLAINED_SHARE * (call["start_us"] - from_us)
            cause = "client pause" if is_paused else "scheduling"
            durations["client start", cause, client] += call["start_us"] - from_us
        for delay in explain_call(call, from_us, client, machines):
            durations[delay.hop, delay.cause, delay.machine] += delay.duration_us
        from_us = call["end_us"]
    return durations


def summarize_slow_operations(operations: list[Record], machines: list[Record]) -> Record:
    by_cause: Counter[str] = Counter()
    by_machine: Counter[str] = Counter()
    for operation in operations:
        for (hop, cause, machine), duration_us in explain_operation(operation, machines).items():
            by_cause[f"{hop}: {cause}"] += duration_us
            by_machine[machines[machine]["host"]] += duration_us

    def list_percentages(durations: Counter[str], count: int) -> dict[str, float]:
        scale = 100 / durations.total()
        return {key: round(scale * value, 1) for key, value in durations.most_common(count)}

    return {
        "count": len(operations),
        "mean_call_count": round(statistics.mean(len(row["chain"]) for row in operations), 1),
        "percent_by_cause": list_percentages(by_cause, 14),
        "percent_by_machine": list_percentages(by_machine, 6),
    }


def summarize_typical_operations(operations: list[Record]) -> Record:
    rows = [row for operation in operations if (row := list_hop_boundaries(operation["chain"][0]))]
    return {
        "count": len(rows),
        "median_ms_by_hop": {
            hop: round(statistics.median(row[index + 1] - row[index] for row in rows) / 1000, 2)
            for index, hop in enumerate(HOPS if rows else ())
        },
    }


def get_latency_us(operation: Record) -> int:
    return int(operation["chain"][-1]["end_us"] - operation["chain"][-1]["time_us"])


def summarize_operations(operations: list[Record], machines: list[Record]) -> Record:
    by_class = defaultdict(list)
    for operation in operations:
        by_class[operation["class"]].append(operation)
    onset = sorted(by_class.pop("onset", []), key=get_latency_us)
    if len(onset) >= 10:
        by_class["onset, fastest 90%"] = onset[:len(onset) * 9 // 10]
        by_class["onset, slowest 10%"] = onset[len(onset) * 9 // 10:]
    return {
        name: summarize_typical_operations(members)
        if name.startswith("typical")
        else summarize_slow_operations(members, machines)
        for name, members in sorted(by_class.items())
    }
