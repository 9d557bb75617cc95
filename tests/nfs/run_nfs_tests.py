#!/usr/bin/python3
"""Runs the tests of this directory in emulated machines, one for each kernel and NFS version.

Further arguments go to pytest, such as `-k append`.
"""

import argparse
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from guest import download_kernel, run_in_guest

# The kernel series, the NFS version, and the seconds by which the NFS server's clock is ahead.
CONFIGURATIONS = (("6.1", "4.1", 3), ("6.1", "4.2", -3), ("6.12", "4.1", -3), ("6.12", "4.2", 3))
TEST_DIRECTORY = Path(__file__).resolve().parent
CORES_PER_GUEST = 4
TIMEOUT_S = 1800


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("build_directory", type=Path, help="such as build/release")
    parser.add_argument("--kernel", choices=("6.1", "6.12"), help="the default is both")
    parser.add_argument("--nfs-version", choices=("4.1", "4.2"), help="the default is both")
    parser.add_argument("--seed", type=int, default=1, help="of the mount model")
    parser.add_argument("--model-seconds", type=int, default=30, help="for each of its tests")
    parser.add_argument("--output-directory", type=Path, default=Path("build/nfs"),
                        help="receives the kernels and the logs")
    return parser.parse_known_args()


def main() -> int:
    arguments, pytest_arguments = parse_arguments()
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    configurations = [entry for entry in CONFIGURATIONS if arguments.kernel in (None, entry[0])
                      and arguments.nfs_version in (None, entry[1])]
    kernels = {entry[0]: download_kernel(entry[0], output_directory) for entry in configurations}

    def run_configuration(configuration: tuple[str, str, int]) -> bool:
        series, nfs_version, clock_offset_s = configuration
        log = output_directory / f"linux-{series}-nfs-{nfs_version}.log"
        command = ["env", f"PYTHONPATH={TEST_DIRECTORY}", sys.executable, "-m", "pytest", "-v",
                   "--tb=short", "--capture=no", "--color=no", "--durations=10",
                   "-p", "no:cacheprovider", "-p", "nfs_fixtures", str(TEST_DIRECTORY),
                   f"--build-directory={arguments.build_directory.resolve()}",
                   f"--nfs-version={nfs_version}", f"--server-clock-offset-s={clock_offset_s}",
                   f"--seed={arguments.seed}", f"--model-seconds={arguments.model_seconds}",
                   *pytest_arguments]
        exit_code = run_in_guest(kernels[series], command, log,
                                 TIMEOUT_S + 3 * arguments.model_seconds)
        result = {0: "passed", None: "DID NOT FINISH"}.get(exit_code, "FAILED")
        print(f"Linux {series}, NFS {nfs_version}: {result}; see {log}", flush=True)
        return exit_code == 0

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_GUEST)) as pool:
        return 0 if all(list(pool.map(run_configuration, configurations))) else 1


if __name__ == "__main__":
    sys.exit(main())
