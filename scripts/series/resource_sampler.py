"""Samples what one machine's CPUs, disks and event loop do during a run."""
import contextlib
import threading
from collections import Counter
from pathlib import Path

from call_tracer import Record
from machine_counters import CPU_STATES
from machine_group import get_wall_us

PERIOD_SECONDS = 0.1


def read_sample(event_loop_id: int | None) -> Counter[str]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample = Counter({f"cpu.{state}": int(count) for state, count in zip(CPU_STATES, ticks)})
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        sample[f"disk.{fields[2]}"] = int(fields[12]) * 1000
    if event_loop_id:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A fault has killed it.
            run_ns, queue_ns, _ = Path(f"/proc/{event_loop_id}/schedstat").read_text().split()
            sample.update(loop_running=int(run_ns) // 1000, loop_runnable=int(queue_ns) // 1000)
    sample["wall_us"] = get_wall_us()
    return sample


class ResourceSampler:
    def __init__(self, event_loop_id: int | None) -> None:
        """`event_loop_id` is the process id of a server, whose first thread is its event loop."""
        self.event_loop_id = event_loop_id
        self.samples: list[Counter[str]] = []
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.record_samples, daemon=True)
        self.thread.start()

    def record_samples(self) -> None:
        self.samples.append(read_sample(self.event_loop_id))
        while not self.is_stopped.wait(PERIOD_SECONDS):
            self.samples.append(read_sample(self.event_loop_id))

    def stop_sampling(self) -> None:
        self.is_stopped.set()
        self.thread.join()

    def measure_percentages(self, begin_wall_us: int, end_wall_us: int) -> Record:
        """Of the time between the samples that are nearest to both times; empty if that is one."""
        first, last = (
            min(self.samples, key=lambda sample: abs(sample["wall_us"] - wall_us))
            for wall_us in (begin_wall_us, end_wall_us)
        )
        change = last - first
        tick_count = sum(change[f"cpu.{state}"] for state in CPU_STATES)
        if not tick_count:
            return {}

        def sum_percentages(*states: str) -> float:
            return 100 * sum(change[f"cpu.{state}"] for state in states) / tick_count

        disk_us = max((us for name, us in change.items() if name.startswith("disk.")), default=0)
        row = {
            "user%": sum_percentages("user", "nice"),
            "kernel%": sum_percentages("system", "irq", "softirq"),
            "steal%": sum_percentages("steal"),
            "idle%": sum_percentages("idle", "iowait"),
            "disk_busy%": 100 * disk_us / change["wall_us"],
        }
        names = [name for name in ("loop_running", "loop_runnable") if name in last]
        return row | {f"{name}%": 100 * change[name] / change["wall_us"] for name in names}
