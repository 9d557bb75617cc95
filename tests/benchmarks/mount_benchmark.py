"""Times system calls and programs in a directory, and counts their requests to the cluster.

$CANOPY_CONFIG must be the client.toml of a local cluster that is otherwise idle.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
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
# $0 is a local directory that holds a repository and an archive of it.
PROGRAMS = {
    "tar -x": 'tar -xf "$0/tree.tar"',
    "find": "find tree",
    "ls -lR": "ls -lR tree",
    "grep -r": "grep -r 1 tree",
    "rm -rf": "rm -rf tree",
    "git clone": 'git clone -q "file://$0/tree" clone',
    "git status": "git -C clone status",
}


def count_requests() -> int:
    targets_file = Path(os.environ["CANOPY_CONFIG"]).with_name("prometheus-targets.json")
    request_count = 0
    for group in json.loads(targets_file.read_text()):
        for target in group["targets"]:
            with urllib.request.urlopen(f"http://{target}/metrics") as response:
                values = re.findall(rb"\ncanopy_operations_total\S* (\S+)", response.read())
            request_count += sum(int(float(value)) for value in values)
    return request_count


def measure_action(name: str, action: Callable[[], object], item_count: int) -> None:
    initial_request_count = count_requests()
    start_time = time.perf_counter()
    action()
    duration_us = (time.perf_counter() - start_time) * 1e6
    request_count = count_requests() - initial_request_count
    print(f"{name:20}{duration_us / item_count:8.0f} us{request_count / item_count:7.2f} requests")


def create_source_tree(source_directory: Path, file_count: int) -> None:
    for index in range(file_count):
        path = source_directory / f"tree/{index // 400}/{index // 20}/{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{index}\n" * 1000)
    subprocess.run("tar -cf tree.tar tree && cd tree && git init -q && git add . && "
                   "git -c user.name=test -c user.email=test@example.org commit -qm tree",
                   shell=True, check=True, cwd=source_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="gets a new subdirectory, which is not removed")
    parser.add_argument("--files", type=int, default=500, help="size of the programs' tree")
    options = parser.parse_args()
    os.chdir(tempfile.mkdtemp(dir=options.directory))
    DEEP_DIRECTORY.mkdir(parents=True)
    for path in (Path("file"), DEEP_DIRECTORY / "file"):
        path.touch()
    print("Per call:")
    for name, call in CALLS.items():
        measure_action(name, lambda: [call(index) for index in range(CALL_COUNT)], CALL_COUNT)
    print("Per file:")
    with tempfile.TemporaryDirectory() as source_directory:
        create_source_tree(Path(source_directory), options.files)
        for name, script in PROGRAMS.items():
            command = ["sh", "-c", script, source_directory]
            measure_action(name, lambda: subprocess.check_output(command), options.files)


if __name__ == "__main__":
    main()
