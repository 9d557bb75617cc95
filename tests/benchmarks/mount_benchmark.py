"""Times system calls and programs on a mount of a new local cluster, or in a given directory.

Each row has the time, the requests to the cluster, the commits and the mount's CPU time, per call
or per file. It also runs against the program of 0.1.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

CALL_COUNT = 200
DEEP_DIRECTORY = Path("1/2/3/4/5/6/7/8/9")
CALLS: dict[str, Callable[[int], object]] = {
    "stat": lambda _: os.stat("file"),
    "stat, depth 10": lambda _: os.stat(DEEP_DIRECTORY / "file"),
    "stat of a directory": lambda _: os.stat("1"),
    "access": lambda _: os.access("file", os.R_OK),
    "create": lambda index: os.close(os.open(f"new{index}", os.O_CREAT | os.O_WRONLY)),
    "open": lambda index: os.close(os.open(f"new{index}", os.O_RDONLY)),
    "chmod": lambda index: os.chmod(f"new{index}", 0o600),
    "rename": lambda index: os.rename(f"new{index}", f"renamed{index}"),
    "unlink": lambda index: os.unlink(f"renamed{index}"),
    "mkdir": lambda index: os.mkdir(f"directory{index}"),
    "listdir": lambda index: os.listdir(f"directory{index}"),
    "rmdir": lambda index: os.rmdir(f"directory{index}"),
}
# $0 is a local directory that holds a tree, an archive of it and a repository with its files.
PROGRAMS = {
    "tar -x": 'mkdir root && cd root && tar -xf "$0/tree.tar"',
    "tar -x, as a user": 'tar -xf "$0/tree.tar" --no-same-owner --no-same-permissions',
    "cp -a": 'cp -a "$0/tree" copy',
    "rsync -a": 'rsync -a "$0/tree/" "$PWD/synced"',
    "git clone": 'git clone -q "file://$0/repository" clone',
    "git status": "git -C clone status",
    "find": "find tree",
    "du": "du -s tree",
    "ls -lR": "ls -lR tree",
    "grep -r": "grep -r 1 tree",
    "rm -rf": "rm -rf root",
}
PACED_CALL_INTERVAL_S = 0.005
CONCURRENT_CALLER_COUNT = 8
CONCURRENT_CALL_COUNT = 1000
READ_SIZE = 4096
READ_COUNT = 16384


@dataclass
class Mount:
    process_id: int
    metrics_targets: list[str]

    def read_counters(self) -> list[float]:
        """Returns the requests, the commits, and the mount's CPU time in microseconds."""
        text = ""
        for target in self.metrics_targets:
            with urllib.request.urlopen(f"http://{target}/metrics") as response:
                text += response.read().decode()
        counts = [sum(map(float, re.findall(rf"\ncanopy_{name}_total\S* (\S+)", text)))
                  for name in ("operations", "mutations")]
        process_clock = ~self.process_id << 3 | 2  # As clock_getcpuclockid(3) returns it.
        return [*counts, time.clock_gettime(process_clock) * 1e6]


@contextlib.contextmanager
def start_mount(program: Path, scratch_directory: Path,
                mount_options: str = "rw") -> Iterator[Mount]:
    """Mounts a new cluster on `scratch_directory`/mount, and sets $CANOPY_CONFIG."""
    cluster, mount_point, data = (scratch_directory / name for name in ("cluster", "mount", "data"))
    mount_point.mkdir()
    data.mkdir()
    os.environ["CANOPY_CONFIG"] = str(cluster / "client.toml")
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(lambda: subprocess.check_output([program, "cluster", "down", cluster]))
        subprocess.check_output([program, "cluster", "up", cluster])
        process = cleanup.enter_context(subprocess.Popen(
            [program, "mount", mount_point, "--foreground", "--data-directory", data,
             "-o", mount_options],
            stderr=subprocess.DEVNULL))
        cleanup.callback(process.terminate)
        while not mount_point.is_mount():
            if process.poll() is not None:
                raise subprocess.CalledProcessError(process.returncode, process.args)
            time.sleep(0.05)
        groups = json.loads((cluster / "prometheus-targets.json").read_text())
        yield Mount(process.pid, [target for group in groups for target in group["targets"]])


def measure_action(mount: Mount | None, name: str, action: Callable[[], object],
                   item_count: int) -> None:
    initial_counters = mount.read_counters() if mount else []
    start_time = time.perf_counter()
    action()
    duration_us = (time.perf_counter() - start_time) * 1e6
    counters = mount.read_counters() if mount else []
    values = [duration_us, *(new - old for new, old in zip(counters, initial_counters))]
    print(f"{name:20}" + "".join(f" {value / item_count:8.1f}" for value in values), flush=True)


def stat_at_intervals() -> None:
    for _ in range(CALL_COUNT):
        os.stat(DEEP_DIRECTORY / "file")
        time.sleep(PACED_CALL_INTERVAL_S)


def stat_concurrently() -> None:
    with ThreadPoolExecutor(CONCURRENT_CALLER_COUNT) as executor:
        list(executor.map(os.stat, [DEEP_DIRECTORY / "file"] * CONCURRENT_CALL_COUNT))


def read_large_file() -> None:
    with open("large", "rb", buffering=0) as file:
        for _ in range(READ_COUNT):
            file.read(READ_SIZE)


def create_source_tree(source_directory: Path, file_count: int) -> None:
    for index in range(file_count):
        path = source_directory / f"tree/{index // 400}/{index // 20}/{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{index}\n" * 1000)
    subprocess.run("tar -cf tree.tar tree && cp -a tree repository && cd repository && "
                   "git init -q && git add . && "
                   "git -c user.name=test -c user.email=test@example.org commit -qm tree",
                   shell=True, check=True, cwd=source_directory)


def measure_calls(mount: Mount | None) -> None:
    DEEP_DIRECTORY.mkdir(parents=True)
    for path in (Path("file"), DEEP_DIRECTORY / "file"):
        path.touch()
    for name, call in CALLS.items():
        measure_action(mount, name, lambda: list(map(call, range(CALL_COUNT))), CALL_COUNT)
    measure_action(mount, "stat every 5 ms", stat_at_intervals, CALL_COUNT)
    measure_action(mount, "stat, 8 threads", stat_concurrently, CONCURRENT_CALL_COUNT)
    Path("large").write_bytes(os.urandom(READ_SIZE * READ_COUNT))
    read_large_file()
    measure_action(mount, "read of 4 KiB", read_large_file, READ_COUNT)


def measure_programs(mount: Mount | None, source_directory: Path, file_count: int) -> None:
    create_source_tree(source_directory, file_count)
    for name, script in PROGRAMS.items():
        command = ["sh", "-c", script, str(source_directory)]
        measure_action(mount, name, lambda: subprocess.check_output(command), file_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", type=lambda path: Path(path).resolve(),
                        help="the canopy program, or a directory, which keeps a new subdirectory")
    parser.add_argument("--files", type=int, default=500, help="size of the programs' tree")
    parser.add_argument("--mount-options", default="rw", help="as in `canopy mount -o`")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        scratch_directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        directory, mount = options.target, None
        if not directory.is_dir():
            mount = cleanup.enter_context(
                start_mount(options.target, scratch_directory, options.mount_options))
            directory = scratch_directory / "mount"
        cleanup.enter_context(contextlib.chdir(tempfile.mkdtemp(dir=directory)))
        print(f"{'':20}{'time, us':>9}{'requests':>9}{'commits':>9}{'CPU, us':>9}")
        measure_calls(mount)
        measure_programs(mount, scratch_directory, options.files)


if __name__ == "__main__":
    main()
