"""Measures a burst without and with each optional feature. See docs/benchmarks.md."""

import argparse
import itertools
import json
import multiprocessing
import os
import struct
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DEFAULT_CASES = ["task-directories:none", "task-directories:acl", "task-directories:quota",
                 "task-directories:trash", "task-directories:import", "purge:none", "purge:trash"]
SHORT_BURSTS = ["--warmup-seconds=2", "--burst-seconds=1.5", "--burst-interval=2"]
SOURCE_DIRECTORY_COUNT = 5000
FILES_PER_SOURCE_DIRECTORY = 19


class Cluster:
    def __init__(self, program: str, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.environment = {**os.environ, "CANOPY_CONFIG": f"{directory}/cluster/client.toml"}

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run([self.program, *map(str, arguments)], env=self.environment,
                                capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def import_tree(self, source: Path, destination: str) -> int:
        """Returns the number of entries."""
        return int(json.loads(self.run_command(
            "import", source, destination, "--data-directory", self.directory, "--threads=2",
            "--json"))["entry_count"])


def create_source_directory(path: Path) -> None:
    path.mkdir(parents=True)
    for index in range(FILES_PER_SOURCE_DIRECTORY):
        (path / f"reads-{index}.bam").touch()


def set_default_acl(cluster: Cluster) -> None:
    """Gives / an ACL with a named group, which every new inode inherits without a changed mode."""
    entries = [(0x01, -1), (0x04, -1), (0x08, 4000), (0x10, -1), (0x20, -1)]  # Tag and id.
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", tag, 7, id) for tag, id in entries)
    source = cluster.directory / "empty"
    source.mkdir()
    os.setxattr(source, "system.posix_acl_default", acl)
    cluster.import_tree(source, "/")  # `fs xattr set` cannot take a binary value.


def repeat_import(cluster: Cluster, source: Path, is_finished: threading.Event) -> int:
    """Returns the number of entries."""
    indexes = itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count())
    return sum(cluster.import_tree(source, f"/import-{index}") for index in indexes)


def measure_burst(cluster: Cluster, workload: Path, feature: str, source: Path) -> str:
    if feature == "acl":
        set_default_acl(cluster)
    elif feature == "quota":
        cluster.run_command("quota", "set", "/", "--files=1G")
    elif feature == "trash":
        cluster.run_command("trash", "enable", "/")
    elif feature not in ("none", "import"):
        raise ValueError(f"unknown feature {feature!r}")
    cluster.run_command("bench", "setup", workload)
    is_finished = threading.Event()
    if feature != "import":
        is_finished.set()
    with ThreadPoolExecutor() as executor:
        imported_count = executor.submit(repeat_import, cluster, source, is_finished)
        try:
            report = json.loads(cluster.run_command(
                "bench", "replay", workload, "--skip-setup", "--processes=8", "--json"))
        finally:
            is_finished.set()
    burst = report["worst_burst"]
    return (f"onset_p999_ms={burst['onset_p999_ms']:.1f} relief_ms={burst['relief_ms']} "
            f"longest_ms={report['run']['longest_write_ms']:.1f} "
            f"median_ms={burst['median_write_ms']:.2f} "
            f"cpu_us={report['servers']['cpu_us_per_op']:.1f} imported={imported_count.result()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--canopy", default="build/release/bin/canopy")
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--generate-option", action="append", default=[])
    parser.add_argument("cases", nargs="*", default=DEFAULT_CASES, metavar="WORKLOAD:FEATURE")
    arguments = parser.parse_args()
    # Beside the program, because /tmp is often a memory file system, whose syncs cost nothing.
    with tempfile.TemporaryDirectory(dir=Path(arguments.canopy).resolve().parent) as name:
        source = Path(name) / "source"
        with multiprocessing.Pool(4) as pool:
            pool.map(create_source_directory, [source / str(index % 100) / str(index)
                                               for index in range(SOURCE_DIRECTORY_COUNT)])
        for case in arguments.cases:
            kind, feature = case.split(":")
            with tempfile.TemporaryDirectory(dir=name) as case_name:
                directory = Path(case_name)
                cluster = Cluster(arguments.canopy, directory)
                cluster.run_command("bench", "generate", kind, directory / "workload",
                                    *SHORT_BURSTS, *arguments.generate_option)
                os.sync()
                try:
                    cluster.run_command("cluster", "up", directory / "cluster",
                                        f"--servers={arguments.servers}")
                    figures = measure_burst(cluster, directory / "workload", feature, source)
                finally:
                    cluster.run_command("cluster", "down", directory / "cluster")
                print(case, figures, flush=True)


if __name__ == "__main__":
    main()
