"""Compares `canopy import` with a parallel find that stats every entry. See journal/import.md."""

import argparse
import json
import multiprocessing
import os
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

TOP_DIRECTORY_COUNT = 100


def count_leaves(arguments: argparse.Namespace) -> int:
    """Returns the number of directories in each top directory."""
    return int(arguments.entries // TOP_DIRECTORY_COUNT // arguments.directory_size)


def create_top_directory(path: Path, arguments: argparse.Namespace) -> None:
    contents = b"x" * arguments.file_size
    for leaf_index in range(count_leaves(arguments)):
        leaf = path / f"sample-{leaf_index:06}"
        leaf.mkdir(parents=True)
        for file_index in range(arguments.directory_size - 1):
            with open(f"{leaf}/reads-{file_index:06}.bam", "wb", buffering=0) as file:
                file.write(contents)


def run_timed_command(command: list[str], input_text: str = "") -> tuple[str, str]:
    """Returns the standard output, and a description of the elapsed time and the CPU time."""
    start_cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    start_s = time.monotonic()
    output = subprocess.check_output(command, input=input_text, text=True)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s
    return output, f"{time.monotonic() - start_s:.2f} s (CPU {cpu_s:.1f})"


def time_find(source: Path, process_count: int) -> str:
    command = ["xargs", f"-P{process_count}", "-I{}", "find", "{}", "-fprintf", "/dev/null",
               "%p %m %U %G %s %T@\n"]
    return run_timed_command(command, "\n".join(map(str, source.iterdir())))[1]


def time_import(source: Path, entry_count: int, arguments: argparse.Namespace) -> str:
    """Imports into a new cluster."""
    directory = source.parent / "run"
    (directory / "data").mkdir(parents=True)
    cluster = f"{directory}/cluster"
    canopy = [arguments.canopy, "--config", f"{cluster}/client.toml"]
    report_options = ["--data-directory", f"{directory}/data", "--json"]
    try:
        subprocess.check_output(
            [arguments.canopy, "cluster", "up", f"--servers={arguments.servers}", cluster])
        output, duration = run_timed_command([*canopy, "import", str(source), "/imported",
                                              f"--threads={arguments.threads}", *report_options])
        fsck_output = subprocess.check_output([*canopy, "fsck", *report_options])
        assert json.loads(output)["entry_count"] == entry_count, output
        assert json.loads(fsck_output)["entry_count"] == entry_count + 1, fsck_output
        return duration
    finally:
        subprocess.check_output([arguments.canopy, "cluster", "down", cluster])
        shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--canopy", default="build/release/bin/canopy")
    parser.add_argument("--entries", type=int, default=1_000_000)
    parser.add_argument("--directory-size", type=int, default=20)
    parser.add_argument("--file-size", type=int, default=0)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=16, help="also the processes of find")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--keep", type=Path, metavar="DIRECTORY",
                        help="keep the source there, or reuse that of a run with the same sizes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, multiprocessing.Pool(16) as pool:
        source = (arguments.keep or Path(directory)).resolve() / "source"
        paths = [source / f"project-{index}" for index in range(TOP_DIRECTORY_COUNT)]
        if not source.exists():
            pool.starmap(create_top_directory, [(path, arguments) for path in paths])
            os.sync()
        entry_count = TOP_DIRECTORY_COUNT * (1 + count_leaves(arguments) * arguments.directory_size)
        time_find(source, arguments.threads)  # Fills the kernel's caches.
        for _ in range(arguments.runs):
            print(f"{entry_count} entries: find {time_find(source, arguments.threads)}, "
                  f"import {time_import(source, entry_count, arguments)}", flush=True)
        if not arguments.keep:
            pool.map(shutil.rmtree, paths)


if __name__ == "__main__":
    main()
