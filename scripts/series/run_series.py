#!/usr/bin/env python3
"""Runs a series of benchmarks on separate machines. Start it once on each; see docs/benchmarks.md.

Each machine derives everything that it runs from its own copy of the plan.
"""
import argparse
import gzip
import json
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from call_tracer import Record
from machine_group import GroupDisconnected, MachineGroup, RunFailure
from series_plan import CONTROLLER_PORTS, ETCD_PORT, GROUP_PORT, Plan, Run
from series_report import format_run_details, format_table, make_run_row
from series_run import Directories, SeriesRun

BATCH_SIZE = 3  # Workloads that are generated at the same time, and kept in memory.
MAX_LOG_BYTES = 16 << 20


def write_site(plan: Plan) -> None:
    controllers = map(plan.format_address, plan.controllers, CONTROLLER_PORTS)
    command = [str(plan.tools / "canopy"), "cluster", "init", str(plan.site), "--dedicated-etcd"]
    servers = (f"{address}={plan.get_failure_domain(server)}"
               for server, address in enumerate(plan.list_server_addresses()))
    command += ["--servers", ",".join(servers), "--data-root", "data"]
    command += ["--controllers", ",".join(controllers)]
    command += ["--etcd", plan.format_address(plan.coordinator, ETCD_PORT)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def write_json(path: Path, value: object) -> None:
    path.write_bytes(gzip.compress(json.dumps(value).encode(), compresslevel=3))


def read_log(path: Path) -> bytes:
    """Its beginning and its end, if it is long."""
    text = path.read_bytes()
    if len(text) <= MAX_LOG_BYTES:
        return text
    return text[:MAX_LOG_BYTES // 2] + b"\n[omitted]\n" + text[-MAX_LOG_BYTES // 2:]


class Series:
    def __init__(self, plan: Plan, arguments: argparse.Namespace, workload_directory: Path) -> None:
        self.plan = plan
        self.arguments = arguments
        self.workload_directory = workload_directory
        self.workloads: dict[tuple[str, ...], Future[tuple[Path, float]]] = {}
        address = (plan.coordinator, GROUP_PORT + plan.port_offset)
        self.group = MachineGroup(address, arguments.index, len(plan.hosts), plan.digest)

    def generate_workload(self, workload: tuple[str, ...]) -> tuple[Path, float]:
        directory = Path(tempfile.mkdtemp(dir=self.workload_directory))
        if self.group.index < len(self.plan.servers):
            return directory, 0
        command = [str(self.plan.tools / "canopy"), "bench", "generate", workload[0]]
        command += [str(directory), *workload[1:], "--json"]
        output = subprocess.run(command, capture_output=True, text=True)
        if output.returncode != 0:
            raise RuntimeError(output.stderr[-300:])
        return directory, json.loads(output.stdout)["workload"]["duration_s"]

    def prepare_workload(self, run: Run) -> tuple[Path, float]:
        """Returns its directory and seconds. The next workloads are generated beside it."""
        if run.workload not in self.workloads:
            for directory in self.workload_directory.iterdir():
                shutil.rmtree(directory)
            remaining_runs = self.plan.runs[self.plan.runs.index(run):]
            batch = list(dict.fromkeys(other.workload for other in remaining_runs))[:BATCH_SIZE]
            with ThreadPoolExecutor(BATCH_SIZE) as pool:
                self.workloads = {key: pool.submit(self.generate_workload, key) for key in batch}
        directory, seconds = self.workloads[run.workload].result()
        return directory, float(self.group.broadcast_value(lambda: seconds))

    def save_result(self, run: Run, result: Record, output: Path) -> Record:
        write_json(output / "transits.json.gz", result.pop("transits"))
        write_json(output / "result.json.gz", result | {"workload": run.workload})
        (output / "details.txt").write_text(format_run_details(result))
        return make_run_row(result, len(self.plan.servers))

    def perform_run(self, run: Run, output: Path) -> Record:
        """Returns its row of the summary. Raises RunFailure on all machines if one fails."""
        with (
            tempfile.TemporaryDirectory(dir=self.arguments.data) as data,
            tempfile.TemporaryDirectory(dir=self.arguments.scratch) as scratch,
        ):
            machine_run = None
            try:
                workload, duration_seconds = self.prepare_workload(run)
                directories = Directories(Path(data), Path(scratch), workload, output)
                machine_run = SeriesRun(self.plan, run, self.group, directories)
                result = machine_run.perform_run(duration_seconds)
                row = self.save_result(run, result, output) if self.group.is_coordinator else {}
                self.group.wait_for_all()
                return row
            except (RunFailure, GroupDisconnected):
                raise
            except Exception as error:
                self.group.gather_values(None, error=f"{type(error).__name__}: {error}")
                raise
            finally:
                if machine_run:
                    machine_run.stop_processes()
                for log in Path(scratch).glob("*.log"):
                    (output / f"{log.name}.gz").write_bytes(gzip.compress(read_log(log)))

    def perform_runs(self) -> bool:
        """Returns whether every run has finished with right results."""
        rows: list[Record] = []
        is_correct = True
        for run in self.plan.runs:
            output = self.arguments.output / run.name
            output.mkdir(parents=True, exist_ok=True)
            start_seconds = time.monotonic()
            row: Record = {"run": run.name}
            try:
                row |= self.perform_run(run, output)
            except RunFailure as failure:
                row["failure"] = str(failure)
            is_correct &= not any(map(row.get, ("failure", "errors", "tree_differences")))
            rows.append(row | {"wall_s": round(time.monotonic() - start_seconds)})
            (self.arguments.output / "summary.txt").write_text(format_table(rows))
        if self.group.is_coordinator:
            print(format_table(rows), end="")
        return is_correct


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--write-site", action="store_true", help="write keys and configurations")
    action.add_argument("--index", type=int, help="among the servers, clients and coordinator")
    parser.add_argument("--output", type=Path, default=Path("series"), help="results and logs")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="the measured disk")
    parser.add_argument("--scratch", type=Path, default=Path("/dev/shm"), help="a memory directory")
    arguments = parser.parse_args()
    for name in ("output", "data", "scratch"):
        setattr(arguments, name, getattr(arguments, name).resolve())
    return arguments


def run_main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # Stops the child processes.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        plan = Plan(arguments.plan)
        if arguments.write_site:
            write_site(plan)
            return 0
        if not 0 <= arguments.index < len(plan.hosts):
            raise ValueError(f"--index is {arguments.index}, expected 0 to {len(plan.hosts) - 1}")
        if any(run.is_traced for run in plan.runs) and not shutil.which("tcpdump"):
            raise ValueError("tcpdump is not installed; install it, or set trace = false")
        with tempfile.TemporaryDirectory(dir=arguments.scratch) as workload_directory:
            return 0 if Series(plan, arguments, Path(workload_directory)).perform_runs() else 1
    except (ValueError, OSError, GroupDisconnected, subprocess.CalledProcessError) as error:
        print(error, file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(run_main())
