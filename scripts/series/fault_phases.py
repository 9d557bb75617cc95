"""Write latencies before, at and after the fault of a run. docs/benchmarks.md names the phases."""
import heapq
import math

from call_tracer import Call, Record
from series_plan import Fault

# Each machine reports this many latencies per phase, so p99.9 is exact up to 5 million writes.
TAIL_SIZE = 5000


def summarize_fault_phases(calls: list[Call], fault: Fault) -> Record:
    """Maps each phase to its number of writes and their longest latencies in microseconds."""
    end_seconds = fault.seconds or math.inf
    phases = {"healthy": (-2.5, -0.5), "begin": (-0.5, 2),
              "during": (2, end_seconds), "settled": (5, end_seconds)}
    writes = [(call.time_us / 1e6 - fault.at_seconds, call.end_us - call.time_us)
              for call in calls if call.is_write]
    summary = {}
    for phase, (begin, end) in phases.items():
        latencies_us = [latency_us for seconds, latency_us in writes if begin <= seconds < end]
        summary[phase] = (len(latencies_us), heapq.nlargest(TAIL_SIZE, latencies_us))
    return summary


def merge_fault_phases(summaries: list[Record]) -> Record:
    """Returns the longest write and p99.9 of each phase that has writes, in milliseconds."""
    row = {}
    for phase in summaries[0] if summaries else ():
        write_count = sum(summary[phase][0] for summary in summaries)
        tail_us = sorted((us for summary in summaries for us in summary[phase][1]), reverse=True)
        if tail_us:
            row[f"{phase}_longest"] = tail_us[0] / 1000
            row[f"{phase}_p999"] = tail_us[write_count // 1000] / 1000
    return row
