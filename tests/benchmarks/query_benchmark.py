"""Measures `fs find` and `fs du`, alone and during a burst. See docs/queries.md."""

import argparse
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from feature_benchmark import Cluster

QUERIES = {"du": ["du"], "du-age": ["du", "--by=age"], "du-directory": ["du", "--by=directory"],
           "name": ["find", "--name=*.absent"], "old": ["find", "--older-than=30d"],
           "all": ["find"], "long": ["find", "--long"], "json": ["find", "--json"]}
# Each burst leaves its files, so the case without a query is both the first and the last.
CONCURRENT_QUERIES: list[list[str]] = [[], ["du-age", "old"], ["all"], []]
BURST = ["task-directories", "--warmup-seconds=2", "--bursts=2", "--burst-seconds=2",
         "--burst-interval=2.5"]


def time_query(cluster: Cluster, name: str, path: str) -> float:
    start_time = time.monotonic()
    subprocess.run([cluster.program, "fs", *QUERIES[name], path], env=cluster.environment,
                   stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


def count_moved_records(cluster: Cluster, path: str, start_time: float) -> int:
    """Of the moves within `path` since the Unix time `start_time`."""
    history = json.loads(cluster.run_command("subtree", "history", "--count=100000", "--json"))
    return sum(move["record_count"] for move in history["moves"]
               if move["started_ms"] >= start_time * 1000 and move["path"].startswith(path))


def measure_burst(cluster: Cluster, names: list[str], path: str) -> str:
    """Repeats the queries `names`, one at a time, throughout a new workload."""
    workload = Path(tempfile.mkdtemp(dir=cluster.directory))
    cluster.run_command("bench", "generate", *BURST, workload, f"--root=/{workload.name}")
    cluster.run_command("bench", "setup", workload)
    times: dict[str, list[float]] = {name: [] for name in names}
    start_time = time.time()
    with ThreadPoolExecutor() as executor:
        replay = executor.submit(cluster.run_command, "bench", "replay", workload, "--skip-setup",
                                 "--processes=8", "--json")
        while names and not replay.done():
            for name in names:
                times[name].append(time_query(cluster, name, path))
    report = json.loads(replay.result())
    return (f"longest_write_ms={report['run']['longest_write_ms']:.0f} "
            f"onset_p999_ms={report['worst_burst']['onset_p999_ms']:.0f} "
            f"median_ms={report['worst_burst']['median_write_ms']:.1f} "
            f"moved_records={count_moved_records(cluster, path, start_time)} "
            + " ".join(f"{name}_max_s={max(values):.2f}" for name, values in times.items()))


def measure_tree(cluster: Cluster, path: str, file_count: int) -> None:
    options = ["--flat"] if path == "/flat" else []
    cluster.run_command("bench", "load", f"--files={file_count}", f"--root={path}", *options)
    usage = json.loads(cluster.run_command("fs", "du", "--json", path))
    if usage["files"] - usage["directories"] != file_count:
        raise RuntimeError(f"du counts {usage}, expected file_count={file_count}")
    print(path, *(f"{name}={time_query(cluster, name, path):.2f}" for name in QUERIES), flush=True)
    for names in CONCURRENT_QUERIES:
        print(" burst", measure_burst(cluster, names, path), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--canopy", default="build/release/bin/canopy")
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--files", type=int, default=10_000_000)
    arguments = parser.parse_args()
    for path in ["/flat", "/tree"]:  # One directory; ten files per directory.
        # Beside the program, because /tmp is often a memory file system, whose syncs cost nothing.
        with tempfile.TemporaryDirectory(dir=Path(arguments.canopy).resolve().parent) as name:
            cluster = Cluster(arguments.canopy, Path(name))
            try:
                cluster.run_command("cluster", "up", f"{name}/cluster",
                                    f"--servers={arguments.servers}")
                measure_tree(cluster, path, arguments.files)
            finally:
                cluster.run_command("cluster", "down", f"{name}/cluster")


if __name__ == "__main__":
    main()
