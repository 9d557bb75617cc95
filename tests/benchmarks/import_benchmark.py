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


def create_top_directory(path: Path, arguments: argparse.Namespace) -> int:
    """Returns the number of entries created."""
    leaf_count: int = arguments.entries // TOP_DIRECTORY_COUNT // arguments.directory_size
    contents = b"x" * arguments.file_size
    for leaf_index in range(leaf_count):
        leaf = path / f"sample-{leaf_index:06}"
        leaf.mkdir(parents=True)
        for file_index in range(arguments.directory_size - 1):
            with open(f"{leaf}/reads-{file_index:06}.bam", "wb", buffering=0) as file:
                file.write(contents)
    return int(1 + leaf_count * arguments.directory_size)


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
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, multiprocessing.Pool(16) as pool:
        source = Path(directory) / "source"
        paths = [source / f"project-{index}" for index in range(TOP_DIRECTORY_COUNT)]
        entry_count = sum(pool.starmap(create_top_directory, [(path, arguments) for path in paths]))
        os.sync()
        for _ in range(arguments.runs):
            print(f"{entry_count} entries: find {time_find(source, arguments.threads)}, "
                  f"import {time_import(source, entry_count, arguments)}", flush=True)
        pool.map(shutil.rmtree, paths)


if __name__ == "__main__":
    main()
