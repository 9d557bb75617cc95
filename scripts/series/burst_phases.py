"""When each client machine finished each phase of a burst. docs/benchmarks.md names the phases."""
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable

from call_tracer import ONSET_US, Call, Record

PHASES = ("first reply", "relief", "last reply")
RELIEF_WINDOW_US = 50_000
RELIEF_WINDOW_COUNT = 10
MIN_RELIEF_THRESHOLD_MS = 10
BUCKET_US = 100


def find_relief_us(writes: list[Call], begin_us: int, threshold_us: float) -> int | None:
    """The relief time of docs/benchmarks.md, over `writes` alone."""
    windows = defaultdict(list)
    for call in writes:
        latency_us = call.end_us - call.time_us
        windows[max(0, call.time_us - begin_us) // RELIEF_WINDOW_US].append(latency_us)
    fast_windows: list[int] = []
    for index, latencies_us in sorted(windows.items()):
        is_fast = statistics.median(latencies_us) < threshold_us
        fast_windows = [*fast_windows, index] if is_fast else []
        if len(fast_windows) == RELIEF_WINDOW_COUNT:
            return fast_windows[0] * RELIEF_WINDOW_US
    return None


def count_latencies(calls: Iterable[Call]) -> list[tuple[int, int]]:
    """Pairs of a latency, rounded up to a multiple of BUCKET_US, and its number of calls."""
    buckets = Counter(math.ceil((call.end_us - call.time_us) / BUCKET_US) for call in calls)
    return [(bucket * BUCKET_US, count) for bucket, count in buckets.items()]


def summarize_bursts(calls: list[Call], report: Record) -> list[Record]:
    """One machine's phases and latencies in each burst of `report`, from the burst's start."""
    earlier_median_ms = report["before_bursts"].get("median_write_ms") or 0
    threshold_us = 1000 * max(MIN_RELIEF_THRESHOLD_MS, 1.5 * earlier_median_ms)
    summaries: list[Record] = []
    for tag_index, burst in enumerate(report["bursts"], 1):
        begin_us, end_us = round(burst["start_s"] * 1e6), round(burst["end_s"] * 1e6)
        writes = [call for call in calls if call.tag_index == tag_index and call.is_write]
        summaries.append({
            "first reply": min((call.end_us - begin_us for call in writes), default=None),
            "relief": find_relief_us(writes, begin_us, threshold_us),
            "last reply": max((call.end_us - end_us for call in writes), default=None),
            "onset": count_latencies(call for call in writes if call.time_us < begin_us + ONSET_US),
            "writes": count_latencies(writes),
        })
    return summaries


def get_quantile_ms(histograms: Iterable[list[tuple[int, int]]], share: float) -> float | None:
    """By the nearest rank, over results of count_latencies."""
    pairs = sorted((us, count) for histogram in histograms for us, count in histogram)
    rank = math.ceil(share * sum(count for _, count in pairs))
    for latency_us, count in pairs:
        rank -= count
        if rank <= 0:
            return latency_us / 1000
    return None


def make_phase_rows(clients: list[Record]) -> list[Record]:
    """For each burst and phase, when half, 90% and all of the machines had finished it, in ms."""
    rows = []
    for index in range(len(clients[0]["bursts"])):
        for phase in PHASES:
            times = sorted(
                (math.inf if (us := client["bursts"][index][phase]) is None else us / 1000,
                 client["host"])
                for client in clients
            )
            row: Record = {"burst": index + 1, "phase": phase}
            for name, share in (("half", 0.5), ("90%", 0.9), ("last", 1)):
                row[name] = times[math.ceil(share * len(times)) - 1][0]
            rows.append(row | {"last_machines": " ".join(host for _, host in times[:-4:-1])})
    return rows


def make_latency_rows(clients: list[Record]) -> list[Record]:
    """The quantiles of each burst's writes on `clients`, in ms."""
    shares = {"median": 0.5, "p90": 0.9, "p99": 0.99, "p99.9": 0.999, "longest": 1}
    return [
        {"burst": index + 1, "of": name} | {
            label: get_quantile_ms((client["bursts"][index][name] for client in clients), share)
            for label, share in shares.items()
        }
        for index in range(len(clients[0]["bursts"]) if clients else 0)
        for name in ("onset", "writes")
    ]
