"""Replays one host's share of a burst through several mounts of a new local cluster.

The mounts and the replayer share four cores, and the servers have the others. Each row has the
write latency, and the CPU time of those four cores' processes per create.
"""

import argparse
import contextlib
import json
import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

HOST_CORE_COUNT = 4
# The number of mounts, and the value of --polling.
VARIANTS = ((4, "on"), (4, "off"), (16, "off"))


def read_children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def start_mounts(command: list[str], mount_points: list[Path],
                 cleanup: contextlib.ExitStack) -> None:
    for mount_point in mount_points:
        mount_point.mkdir(exist_ok=True)
        process = cleanup.enter_context(
            subprocess.Popen([*command, mount_point], stderr=subprocess.DEVNULL))
        cleanup.callback(process.terminate)
        while not mount_point.is_mount():
            if process.poll() is not None:
                raise subprocess.CalledProcessError(process.returncode, process.args)
            time.sleep(0.01)


def measure_burst(options: argparse.Namespace, directory: Path, workload: str, mount_count: int,
                  polling: str) -> None:
    def run_program(*arguments: object) -> bytes:
        command = [options.program, *map(str, arguments)]
        return subprocess.check_output(command, stderr=subprocess.DEVNULL)

    trace = Path(tempfile.mkdtemp(dir=directory))
    kind, *workload_options = workload.split()
    run_program("bench", "generate", kind, trace, *workload_options, "--root", f"/{trace.name}",
                "--clients", options.clients, "--burst-rate", options.rate, "--rate", 30,
                "--files", 640, "--bursts", 1, "--burst-seconds", 2, "--warmup-seconds", 0.3)
    run_program("bench", "setup", trace)
    mount_points = [directory / f"mount-{index}" for index in range(mount_count)]
    command = [options.program, "mount", "--foreground", "--data-directory", str(directory),
               "--polling", polling]
    initial_cpu_seconds = read_children_cpu_seconds()
    with contextlib.ExitStack() as cleanup:
        start_mounts(command, mount_points, cleanup)
        report = json.loads(run_program("bench", "replay", trace, "--json", "--skip-setup",
                                        "--skip-verify", "--no-cluster", "--mount", *mount_points))
    cpu_seconds = read_children_cpu_seconds() - initial_cpu_seconds
    run_program("bench", "verify", trace)
    create_count = (trace / "ops.tsv").read_text().count("\tcreate\t")
    run = report["run"]
    print(f"{kind:17}{mount_count:7}{polling:>8}{run['median_write_ms']:11.1f}"
          f"{run['longest_write_ms']:12.1f}{cpu_seconds * 1e6 / create_count:9.0f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("workloads", nargs="+", help="each with its options of `bench generate`")
    parser.add_argument("--rate", type=int, default=781, help="creates per second")
    parser.add_argument("--clients", type=int, default=312)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cluster = Path(directory) / "cluster"
        os.environ["CANOPY_CONFIG"] = str(cluster / "client.toml")
        cleanup.callback(
            lambda: subprocess.check_output([options.program, "cluster", "down", cluster]))
        os.sched_setaffinity(0, cores[:-HOST_CORE_COUNT] or cores)
        subprocess.check_output([options.program, "cluster", "up", cluster])
        os.sched_setaffinity(0, cores[-HOST_CORE_COUNT:])
        print(f"{'':17}{'mounts':>7}{'polling':>8}{'median, ms':>11}{'longest, ms':>12}"
              f"{'CPU, us':>9}")
        for workload in options.workloads:
            for mount_count, polling in VARIANTS:
                measure_burst(options, Path(directory), workload, mount_count, polling)


if __name__ == "__main__":
    main()
