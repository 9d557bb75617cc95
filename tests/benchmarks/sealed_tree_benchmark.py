"""Times a Python import and tree walks in a local directory, on a mount, and after a seal.

It also runs against the program of 0.1, which cannot seal.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from mount_benchmark import Mount, measure_action, start_mount

PROGRAMS = {
    "import": '"$0/bin/python" -c "import pandas, scipy.stats"',
    "ls -lR": 'ls -lR "$0"',
    "du": 'du -s "$0"',
    "find": 'find "$0"',
}
KERNEL_TIMEOUT_S = 2.1


def measure_programs(mount: Mount | None, label: str, tree: Path) -> None:
    for name, script in PROGRAMS.items():
        command = ["sh", "-c", script, str(tree)]
        if label == "repeated":
            time.sleep(KERNEL_TIMEOUT_S)  # Only the mount's own cache remains.
        measure_action(mount, f"{name}, {label}", lambda: subprocess.check_output(command), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("environment", type=Path, help="a conda prefix with pandas and scipy")
    parser.add_argument("--floor", type=Path, help="that prefix through a trivial FUSE file system")
    options = parser.parse_args()
    print(f"{'':20}{'time, us':>9}{'requests':>9}{'commits':>9}{'CPU, us':>9}")
    warm_up = ["sh", "-c", PROGRAMS["import"]]  # Writes the bytecode.
    subprocess.check_call([*warm_up, options.environment])
    measure_programs(None, "local", options.environment)
    if options.floor:
        measure_programs(None, "cold floor", options.floor)
        measure_programs(None, "floor", options.floor)
    with tempfile.TemporaryDirectory() as scratch_directory, \
            start_mount(options.program, Path(scratch_directory)) as mount:
        tree = Path(scratch_directory) / "mount/software/env"
        tree.parent.mkdir()
        subprocess.check_call(["cp", "-a", options.environment, tree])
        subprocess.check_call([*warm_up, tree])
        measure_programs(mount, "unsealed", tree)
        if b"unseal" not in subprocess.check_output([options.program, "subtree", "--help"]):
            return

        def run_command(name: str) -> None:
            command = [options.program, "subtree", name, "/software/env"]
            measure_action(mount, name, lambda: subprocess.check_output(command), 1)

        run_command("seal")
        measure_programs(mount, "first", tree)
        measure_programs(mount, "repeated", tree)
        run_command("unseal")


if __name__ == "__main__":
    main()
