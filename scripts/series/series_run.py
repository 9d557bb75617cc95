"""One run of a series, as one machine performs it."""
import base64
import json
import os
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import call_tracer
import slow_echo
import transit_times
import write_audit
from burst_phases import summarize_bursts
from call_tracer import Record
from fault_phases import summarize_fault_phases
from machine_counters import (Flow, list_child_connections, read_counters, read_process_usage,
                              resolve_host)
from machine_group import MachineGroup, get_wall_us
from packet_capture import PacketCapture, make_capture_command
from resource_sampler import ResourceSampler
from series_plan import ECHO, SERVER_PORT, SLOW_ECHO_PORT, Candidate, Fault, Plan, Run

SAMPLE_LEAD_SECONDS = 0.25  # Before the end of a run, while the client processes still exist.
SLOW_ECHO_PEER_COUNT = 3
MAX_IDLE_SEGMENTS_PER_SERVER = 1000  # Per second. About 130 are normal.
# `bench replay` has written its history before it exits with one of these.
REPLAY_EXIT_CODES = (0, 4, 5)
FAILOVER_EVENTS = ("failover", "planned handover", ": slow, ", "no longer slow")


@dataclass(frozen=True)
class Directories:
    data: Path  # On the disk that is measured.
    scratch: Path  # In memory, so that captures and logs do not delay a sync.
    workload: Path
    output: Path


def send_signals(processes: list[subprocess.Popen[bytes]], signal_number: int) -> None:
    for process in processes:
        process.send_signal(signal_number)


class SeriesRun:
    def __init__(self, plan: Plan, run: Run, group: MachineGroup, directories: Directories) -> None:
        self.plan = plan
        self.run = run
        self.group = group
        self.directories = directories
        self.workload = str(directories.workload)
        self.is_echo = run.candidate_name == ECHO
        self.candidate = plan.candidates.get(run.candidate_name, Candidate(""))
        self.client_configuration = directories.data / "administrator/administrator.toml"
        self.probe = str(plan.tools / "canopy_probe")
        self.host = plan.hosts[group.index]
        self.is_server = group.index < len(plan.servers)
        self.server_ids = plan.list_machine_servers(group.index)
        self.is_client = not self.is_server and not group.is_coordinator
        self.part_index = group.index - len(plan.servers)
        self.part = f"{self.part_index}/{len(plan.clients)}"
        self.server_port = SERVER_PORT + plan.port_offset
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.mount_points: list[str] = []
        self.start_us = 0  # Time 0 on this machine's clock.
        self.drift = 0.0  # Against the coordinator's clock.
        self.connections: dict[int, set[Flow]] = {}  # By process id, in the order of creation.
        self.figures: Record = {"host": self.host}

    def log_phase(self, phase: str) -> None:
        """Shows where a run that does not finish has stopped."""
        with open(self.directories.output / "phases.txt", "a") as phases:
            print(time.strftime("%H:%M:%S"), phase, file=phases)

    def start_process(self, name: str, command: list[str], directory: Path | None = None) -> None:
        self.log_phase(f"start {name}")
        environment = os.environ | self.candidate.environment
        if name.startswith("server-") and self.run.is_traced:
            environment["SPDLOG_LEVEL"] = "debug"
        scratch = self.directories.scratch
        prefix = scratch / name
        with open(f"{prefix}.out", "wb") as output, open(f"{prefix}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                command, cwd=directory or scratch, env=environment, stdout=output, stderr=log
            )

    def wait_for_process(self, name: str, exit_codes: tuple[int, ...] = (0,)) -> str:
        """Returns its standard output."""
        exit_code = self.processes[name].wait(self.plan.command_timeout_seconds)
        self.log_phase(f"{name} exited with status {exit_code}")
        if exit_code not in exit_codes:
            log = (self.directories.scratch / f"{name}.log").read_text(errors="replace")
            raise RuntimeError(f"{name} exited with status {exit_code}: {log[-300:]}")
        return (self.directories.scratch / f"{name}.out").read_text()

    def require_running(self, name: str) -> None:
        if name in self.processes and self.processes[name].poll() is not None:
            self.wait_for_process(name, exit_codes=())

    def run_command(self, name: str, command: list[str], exit_codes: tuple[int, ...] = (0,)) -> Any:
        self.start_process(name, command)
        return json.loads(self.wait_for_process(name, exit_codes))

    def stop_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        if process := self.processes.pop(name, None):
            process.send_signal(signal_number)
            process.wait()

    def stop_processes(self) -> None:
        for name in reversed(list(self.processes)):
            self.stop_process(name)
        for mount_point in self.mount_points:
            subprocess.run(["umount", "--lazy", mount_point], stderr=subprocess.DEVNULL)

    def make_client_command(self, *arguments: str) -> list[str]:
        configuration = str(self.client_configuration)
        return [self.candidate.program, "--config", configuration, *arguments, "--json"]

    def copy_configuration(self, name: str, settings: str = "") -> Path:
        directory = shutil.copytree(self.plan.site / name, self.directories.data / name)
        for path in directory.glob("*.toml"):
            path.write_text(f"{settings}\n{path.read_text()}")
        return Path(directory)

    def start_server(self, server: int) -> None:
        command = [self.candidate.program, "server", "run", "--config", "server.toml"]
        self.start_process(f"server-{server}", command, self.directories.data / f"server-{server}")

    def start_cluster(self) -> None:
        self.copy_configuration("administrator", self.candidate.client_settings)
        for server in self.server_ids:
            self.copy_configuration(f"server-{server}", self.candidate.server_settings)
            self.start_server(server)
        if self.group.is_coordinator:
            command = ["etcd", "--config-file", "etcd.json"]
            self.start_process("etcd", command, self.copy_configuration("etcd-0"))
        command = [self.candidate.program, "controller", "run", "--config", "controller.toml"]
        for index, host in enumerate(self.plan.controllers):
            if host == self.host:
                name = f"controller-{index}"
                directory = self.copy_configuration(name, self.candidate.controller_settings)
                self.start_process(name, command, directory)
        self.group.broadcast_value(self.create_cluster)
        if self.plan.settle_seconds:
            self.check_idle_traffic()
        if self.is_client:
            command = self.make_client_command("bench", "setup", self.workload, "--part", self.part)
            self.run_command("setup", command)
            self.start_mounts()

    def check_idle_traffic(self) -> None:
        """Ends the run early if the cluster is congested without any load."""
        self.group.wait_for_all()
        time.sleep(self.plan.settle_seconds)
        initial_counters = read_counters()
        time.sleep(1)
        counters = read_counters() - initial_counters
        tick_count = sum(count for name, count in counters.items() if name.startswith("cpu."))
        row = (counters["OutSegs"], round(100 * counters["cpu.steal"] / tick_count), self.host)
        rows = sorted(self.group.gather_values(row if self.is_server else None)[
            :len(self.plan.servers)], reverse=True)
        if rows:
            median = rows[len(rows) // 2][0]
            self.log_phase(f"idle segments/s, steal %: median {median}, highest {rows[:5]}")
            if median > MAX_IDLE_SEGMENTS_PER_SERVER * self.plan.servers_per_machine:
                raise RuntimeError(f"an idle server machine sends {median} segments/s")
        self.group.wait_for_all()

    def create_cluster(self) -> None:
        """A candidate of release 0.3 or earlier lacks the command, and needs none."""
        usage = subprocess.check_output([self.candidate.program, "cluster", "--help"], text=True)
        if "\n  create " in usage:
            command = [self.candidate.program, "--config", str(self.client_configuration)]
            self.start_process("create", [*command, "cluster", "create"])
            self.wait_for_process("create")
        self.wait_until_healthy()

    def create_data_directory(self) -> Path:
        """Each machine has a copy with the same id, because no workload reads a file's contents."""
        ca_file = self.client_configuration.parent / "keys/ca.crt"
        certificate: Record = ssl.create_default_context(cafile=ca_file).get_ca_certs()[0]
        cluster_id = dict(row[0] for row in certificate["subject"])["organizationName"]
        directory = self.directories.data / "objects" / f"canopy-{cluster_id}"
        directory.mkdir(mode=0o700, parents=True)
        (directory / "id").symlink_to("1")
        return directory.parent

    def start_mounts(self) -> None:
        objects = self.create_data_directory()
        for index in range(self.candidate.mounts):
            self.mount_points.append(str(self.directories.scratch / f"mount-{index}"))
            os.mkdir(self.mount_points[-1])
            command = [self.candidate.program, "--config", str(self.client_configuration), "mount"]
            command += [self.mount_points[-1], "--foreground", "--data-directory", str(objects)]
            command += shlex.split(self.candidate.mount_options)
            self.start_process(f"mount-{index}", command)
        deadline = time.monotonic() + self.plan.health_timeout_seconds
        for index, mount_point in enumerate(self.mount_points):
            while not os.path.ismount(mount_point):
                self.require_running(f"mount-{index}")
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{mount_point} is not mounted")
                time.sleep(0.1)

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + self.plan.health_timeout_seconds
        while True:
            try:
                self.run_command("status", self.make_client_command("status"))
                return
            except RuntimeError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.3)

    def start_replay(self) -> None:
        options = ["--processes", str(self.plan.process_count)]
        if self.is_echo:
            servers = self.plan.list_server_addresses()
            command = [self.probe, "echo-client", self.workload, "--servers", *servers]
            options += ["--part-index", str(self.part_index), "--part-count"]
            options += [str(len(self.plan.clients)), "--start-at-ns", str(self.start_us * 1000)]
        else:
            command = self.make_client_command("bench", "replay", self.workload)
            if self.mount_points:  # The candidate's own program may predate this option.
                command[0] = str(self.plan.tools / "canopy")
                options += ["--no-cluster", "--mount", *self.mount_points]
            options += shlex.split(self.candidate.replay_options)
            options += ["--part", self.part, "--history", "history.tsv", "--skip-setup"]
            options += ["--skip-verify"]
            options += ["--start-at", f"{self.start_us / 1e6:.6f}"]
        self.start_process("replay", command + options)

    def start_slow_echo(self, duration_seconds: float) -> None:
        address = self.plan.format_address(self.host, SLOW_ECHO_PORT)
        self.start_process("slow-echo-server", [self.probe, "echo-server", address])
        peers = [*self.plan.clients[self.part_index + 1:], *self.plan.clients[:self.part_index]]
        command = [sys.executable, slow_echo.__file__]
        command += peers[:SLOW_ECHO_PEER_COUNT] or [self.host]
        command += ["--port", str(SLOW_ECHO_PORT + self.plan.port_offset)]
        command += ["--start-us", str(self.start_us)]
        command += ["--end-us", str(self.start_us + round(duration_seconds * 1e6))]
        self.start_process("slow-echo", command)

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0, (self.start_us - get_wall_us()) / 1e6 + seconds))

    def inject_fault(self, fault: Fault) -> None:
        def find_server() -> Any:
            if not fault.owner_of:
                return fault.server
            # The command connects to every server.
            self.sleep_until(fault.at_seconds - 1 - self.plan.server_count / 300)
            command = self.make_client_command("subtree", "owner", fault.owner_of)
            return self.run_command("owner", command)["servers"][0]

        server = self.group.broadcast_value(find_server)
        rack = self.plan.get_failure_domain(server)
        servers = [other for other in self.server_ids if other == server
                   or (fault.whole_rack and self.plan.get_failure_domain(other) == rack)]
        if not servers:
            return
        processes = [self.processes[f"server-{server}"] for server in servers]
        self.sleep_until(fault.at_seconds)
        seconds = (get_wall_us() - self.start_us) / 1e6
        numbers = ",".join(map(str, servers))
        self.figures["fault"] = f"{fault.action} of server {numbers} at {seconds:.3f} s"
        if fault.action == "pause" and fault.period_seconds > 0:
            return self.pause_repeatedly(processes, fault)
        if fault.action == "command":
            return self.run_fault_commands(fault)
        send_signals(processes, signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
        if fault.action == "kill":
            for server in servers:
                self.stop_process(f"server-{server}")
        if fault.seconds > 0:
            self.sleep_until(fault.at_seconds + fault.seconds)
            if fault.action == "kill":
                for server in servers:
                    self.start_server(server)
            else:
                send_signals(processes, signal.SIGCONT)

    def run_fault_commands(self, fault: Fault) -> None:
        try:
            subprocess.run(fault.command, shell=True, check=True)
            self.sleep_until(fault.at_seconds + fault.seconds)
        finally:
            subprocess.run(fault.undo_command, shell=True, check=True)

    def pause_repeatedly(self, processes: list[subprocess.Popen[bytes]], fault: Fault) -> None:
        for index in range(round(fault.seconds / fault.period_seconds)):
            send_signals(processes, signal.SIGSTOP)
            self.sleep_until(fault.at_seconds + (index + fault.paused_share) * fault.period_seconds)
            send_signals(processes, signal.SIGCONT)
            self.sleep_until(fault.at_seconds + (index + 1) * fault.period_seconds)

    def record_connections(self) -> None:
        if self.is_client and self.run.is_traced:
            for process_id, flows in list_child_connections(self.processes["replay"].pid).items():
                self.connections.setdefault(process_id, set()).update(flows)

    def read_failovers(self) -> set[str]:
        """The changes of primaries, and their causes, that this machine's controllers logged."""
        logs = self.directories.scratch.glob("controller-*.log")
        lines = (line for log in logs for line in log.read_text(errors="replace").splitlines())
        return {line for line in lines if any(event in line for event in FAILOVER_EVENTS)}

    def measure_replay(self, duration_seconds: float) -> ResourceSampler:
        offset_us = self.group.measure_clock_offset_us()
        probe_us = get_wall_us()
        delay_us = round(self.plan.start_delay_seconds * 1e6)
        self.start_us = int(self.group.broadcast_value(get_wall_us)) + delay_us + offset_us
        if self.is_client:
            self.start_replay()
            self.start_slow_echo(duration_seconds)
        self.sleep_until(-1)
        server = self.processes.get(f"server-{self.group.index}")
        sampler = ResourceSampler(server.pid if server else None)
        self.start_process("pauses", [self.probe, "pauses"])
        if self.run.is_traced and not self.group.is_coordinator:
            self.start_process("capture", make_capture_command(self.server_port, Path("capture")))
        self.sleep_until(-0.2)
        self.record_connections()
        initial_counters = read_counters()
        initial_failovers = self.read_failovers()
        if self.run.fault:
            self.inject_fault(self.run.fault)
        self.sleep_until(duration_seconds - SAMPLE_LEAD_SECONDS)
        sampler.stop_sampling()
        self.figures["counters"] = dict(read_counters() - initial_counters)
        self.figures["server_usage"] = [
            read_process_usage(process.pid) for name, process in self.processes.items()
            if name.startswith("server-") and process.poll() is None
        ]
        self.figures["failovers"] = sorted(self.read_failovers() - initial_failovers)
        if self.run.fault or "--cold-connections" in self.candidate.replay_options:
            self.record_connections()
        if self.is_client:
            output = self.wait_for_process("replay", REPLAY_EXIT_CODES)
            self.figures["replay"] = json.loads(output or "{}")
            self.figures["slow_echo_us"] = int(self.wait_for_process("slow-echo"))
        drift_us = self.group.measure_clock_offset_us() - offset_us
        self.drift = drift_us / (get_wall_us() - probe_us)
        self.figures |= {"clock_offset_us": offset_us, "clock_drift_us": drift_us}
        self.figures["start_error_us"] = round(self.drift * (self.start_us - probe_us))
        for name in ("pauses", "capture", *(f"server-{server}" for server in self.server_ids)):
            self.require_running(name)
        self.stop_process("pauses")
        self.stop_process("capture", signal.SIGINT)
        return sampler

    def align_time(self, time_us: int) -> int:
        """From the time since this machine's time 0 to that since the coordinator's."""
        return time_us - round(self.drift * time_us) - int(self.figures["start_error_us"])

    def convert_time(self, wall_us: int) -> int:
        return self.align_time(wall_us - self.start_us)

    def read_calls(self) -> list[call_tracer.Call]:
        return [
            call._replace(time_us=self.align_time(call.time_us),
                          start_us=self.align_time(call.start_us),
                          end_us=self.align_time(call.end_us))
            for call in call_tracer.read_calls(self.directories.scratch / "calls.tsv")
        ]

    def merge_summaries(self, summaries: list[str | None]) -> Record:
        paths = []
        for index, summary in enumerate(summaries):
            if summary:
                paths.append(self.directories.scratch / f"summary-{index}")
                paths[-1].write_bytes(base64.b64decode(summary))
        command = [str(self.plan.tools / "canopy"), "bench", "report", self.workload, "--json"]
        command += ["--report", str(self.directories.output / "report.html"), "--slowest", "20"]
        report: Record = self.run_command(
            "report", [*command, "--summary", *map(str, paths)], REPLAY_EXIT_CODES
        )
        return report

    def reduce_histories(self) -> Record:
        summary = None
        if self.is_client:
            command = [self.probe, "summarize", self.workload]
            self.figures["report"] = self.run_command("summarize", command)
            summary = base64.b64encode((self.directories.scratch / "summary").read_bytes()).decode()
        report: Record = self.group.exchange_values(
            summary, lambda summaries: [self.merge_summaries(summaries)] * len(summaries)
        )
        return report

    def record_pauses(self, calls: list[call_tracer.Call]) -> None:
        pauses = call_tracer.read_pauses(self.directories.scratch / "pauses.out", self.convert_time)
        self.figures |= call_tracer.count_slow_writes(calls, pauses)
        self.figures["pauses_by_cpu"] = pauses
        self.figures["incidents"] = {"pause": [pause for row in pauses for pause in row]}

    def record_bursts(
        self, calls: list[call_tracer.Call], report: Record, sampler: ResourceSampler
    ) -> None:
        if self.is_client:
            self.figures["bursts"] = summarize_bursts(calls, report)
            self.figures["longest_call_us"] = max(call.end_us - call.start_us for call in calls)
        begins_us = [self.start_us + round(row["start_s"] * 1e6) for row in report["bursts"]]
        self.figures["onset_resources"] = [
            sampler.measure_percentages(begin_us, begin_us + call_tracer.ONSET_US)
            for begin_us in begins_us
        ]

    def trace_operations(self, calls: list[call_tracer.Call], report: Record) -> list[Record]:
        """Returns the traced operations of all machines on the coordinator."""
        addresses = [resolve_host(host) for host in self.plan.servers]
        scratch = self.directories.scratch
        operations: list[Record] = []
        if not self.group.is_coordinator:
            capture = PacketCapture(scratch / "capture", resolve_host(self.host), self.convert_time)
            self.figures["incidents"]["receive gap"] = capture.list_receive_gaps()
            self.figures["samples"] = transit_times.sample_segments(capture)
        if self.is_server:
            links = call_tracer.describe_server_links(capture, addresses, self.server_port)
            self.figures["backups"] = links["backups"]
            self.figures["incidents"] |= links["incidents"]
            self.figures["incidents"] |= call_tracer.read_slow_steps(
                scratch / f"server-{self.group.index}.log", self.convert_time
            )
            self.figures["packet_count"] = capture.packet_count
        # A system call is any number of requests, so only the library's calls match packets.
        connections = list(self.connections.values())
        traceable_calls = [] if self.mount_points else calls
        for name, chain in call_tracer.select_operations(traceable_calls, report):
            process = chain[0].client // len(self.plan.clients) % self.plan.process_count
            flows = [flow for flow in connections[process] if flow[3] == self.server_port]
            rows = [call_tracer.match_segments(capture, flows, call) for call in chain]
            operations.append({"class": name, "machine": self.group.index, "chain": rows})

        operations = [row for rows in self.group.gather_values(operations) for row in rows]
        calls_by_machine: list[list[Record]] = [[] for _ in self.plan.hosts]
        for call in (call for row in operations for call in row["chain"] if "flow" in call):
            call["server"] = addresses.index(call["flow"][2])
            calls_by_machine[call["server"]].append(call)
        own_calls = self.group.exchange_values(None, lambda _: calls_by_machine)
        times = [call_tracer.add_server_times(capture, call) for call in own_calls]
        for machine_calls, machine_times in zip(calls_by_machine, self.group.gather_values(times)):
            for call, call_times in zip(machine_calls, machine_times):
                call.update(call_times)
        return operations

    def save_views(self) -> None:
        """What `status` and `top` show of the cluster after the run."""
        for name in ("status", "top"):
            command = [self.candidate.program, "--config", str(self.client_configuration), name]
            self.start_process(f"final-{name}", command)
            text = self.wait_for_process(f"final-{name}", exit_codes=tuple(range(10)))
            (self.directories.output / f"{name}.txt").write_text(text)

    def start_verification(self) -> bool:
        if self.is_echo or not (self.directories.workload / "final.tsv").exists():
            return False
        command = self.make_client_command("bench", "verify", self.workload)
        self.start_process("verify", [*command, "--processes", str(os.cpu_count())])
        return True

    def audit_writes(self) -> Record:
        """Returns the result of write_audit.compare_with_tree on the coordinator."""
        summary = None
        if self.is_client:
            summary = write_audit.summarize_outcomes(write_audit.read_outcomes(
                self.directories.workload / "ops.tsv", self.directories.scratch / "history.tsv"
            ))
        summaries = [row for row in self.group.gather_values(summary) if row]
        if not self.group.is_coordinator:
            return {}
        command = [self.candidate.program, "--config", str(self.client_configuration)]
        self.start_process("find", [*command, "fs", "find", "/"])
        tree_paths = set(self.wait_for_process("find").splitlines())
        return write_audit.compare_with_tree(summaries, tree_paths)

    def perform_run(self, duration_seconds: float) -> Record:
        """Returns the report, each machine's figures and the traces on the coordinator."""
        if self.is_echo:
            addresses = self.plan.list_server_addresses()
            for server in self.server_ids:
                command = [self.probe, "echo-server", addresses[server]]
                self.start_process(f"server-{server}", command)
        else:
            self.start_cluster()
        sampler = self.measure_replay(duration_seconds)
        is_verifying = self.group.is_coordinator and self.start_verification()
        report = self.reduce_histories()
        calls = self.read_calls() if self.is_client else []
        self.record_pauses(calls)
        self.record_bursts(calls, report, sampler)
        if self.run.fault:
            self.figures["fault_phases"] = summarize_fault_phases(calls, self.run.fault)
        operations = self.trace_operations(calls, report) if self.run.is_traced else []
        self.figures["incidents"] = {
            kind: call_tracer.merge_intervals(intervals)
            for kind, intervals in self.figures["incidents"].items()
            if intervals or kind == "pause"
        }
        if is_verifying:
            report |= json.loads(self.wait_for_process("verify", (0, 5)))
        has_errors = report["run"]["wrong_results"] + report["run"]["unknown_results"] > 0
        if has_errors and self.group.broadcast_value(lambda: is_verifying):
            report["write_audit"] = self.audit_writes()
        if self.group.is_coordinator and not self.is_echo:
            self.save_views()
        machines = self.group.gather_values(self.figures)
        transits = transit_times.join_samples([machine.pop("samples", {}) for machine in machines])
        transit_times.add_transit_figures(machines, transits)
        return {"report": report, "machines": machines, "operations": operations,
                "transits": transits}
