"""Tests of scripts/series."""
import gzip
import json
import os
import subprocess
import sys
from pathlib import Path

import burst_phases
import call_tracer
import fault_phases
import pytest
import run_series
import series_report
import transit_times
import write_audit
from call_tracer import Call, Record
from series_plan import Fault, Plan

PLAN = """
servers = "127.0.0.2 127.0.0.3 127.0.0.4"
clients = "127.0.0.5 127.0.0.6"
coordinator = "127.0.0.7"
tools = "{tools}"
processes = 2
start_delay_seconds = 4
workload_options = "--rate 1500 --clients 50 --files 500 --warmup-seconds 1 --bursts 1"
[candidates]
good = {{program = "{tools}/canopy"}}
absent = {{program = "absent"}}
"""
RUNS = """
[[runs]]
workload = "creates --burst-rate 500 --burst-seconds 0.2"
candidates = ["absent", "echo"]
[[runs]]
workload = "creates --burst-rate 500 --burst-seconds 0.2"
candidates = ["good"]
fault = {action = "pause", at_seconds = 1.05, seconds = 0.7, owner_of = "/projects/p063/job-1"}
"""


def write_plan(directory: Path, runs: str, settings: str = "") -> Path:
    path = directory / "plan.toml"
    path.write_text(settings + PLAN.format(tools=Path(os.environ["CANOPY_PROGRAM"]).parent) + runs)
    return path


def perform_series(plan: Path) -> int:
    """Runs all machines in one network namespace. Returns the coordinator's exit code."""
    if subprocess.run(["unshare", "--net", "chrt", "--fifo", "1", "true"]).returncode != 0:
        pytest.skip("needs a network namespace and real-time scheduling")
    command = [sys.executable, run_series.__file__, str(plan)]
    subprocess.run([*command, "--write-site"], check=True)
    script = """ip link set lo up
        for index in 0 1 2 3 4; do "$@" --index $index --output output-$index & done
        "$@" --index 5 --output output; status=$?; wait; exit $status"""
    command = ["unshare", "--net", "bash", "-c", script, "bash", *command]
    return subprocess.run([*command, "--data", str(plan.parent)], cwd=plan.parent).returncode


def read_result(directory: Path, run_name: str) -> Record:
    path = directory / "output" / run_name / "result.json.gz"
    result: Record = json.loads(gzip.decompress(path.read_bytes()))
    return result


def test_plan_alternates_candidates_and_overrides_common_options(tmp_path: Path) -> None:
    runs = '[[runs]]\nworkload = "purge --rate 7"\ncandidates = ["echo", "good"]\nrepeat = 2'
    plan = Plan(write_plan(tmp_path, runs))
    assert [run.candidate_name for run in plan.runs] == ["echo", "good", "echo", "good"]
    assert plan.runs[0].workload[:5] == ("purge", "--rate", "7", "--clients", "50")
    with pytest.raises(ValueError, match="unknown candidate 'god'"):
        Plan(write_plan(tmp_path, runs.replace("good", "god")))
    with pytest.raises(ValueError, match="repaet"):
        Plan(write_plan(tmp_path, runs.replace("repeat", "repaet")))


def test_plan_assigns_each_server_one_machine_and_port(tmp_path: Path) -> None:
    plan = Plan(write_plan(tmp_path, RUNS, "servers_per_machine = 2"))
    servers = [list(plan.list_machine_servers(index)) for index in range(4)]
    assert servers == [[0, 3], [1, 4], [2, 5], []]
    assert plan.list_server_addresses()[1::3] == ["127.0.0.3:7000", "127.0.0.3:7001"]
    assert not any(run.is_traced for run in plan.runs)
    with pytest.raises(ValueError, match="expected 1 to 100"):
        Plan(write_plan(tmp_path, RUNS, "servers_per_machine = 101"))
    with pytest.raises(ValueError, match="needs servers_per_machine = 1"):
        Plan(write_plan(tmp_path, RUNS + "trace = true", "servers_per_machine = 2"))
    with pytest.raises(ValueError, match="expected 0 to 2"):
        Plan(write_plan(tmp_path, RUNS.replace("owner_of", "server = 3, owner_of")))


def test_plan_assigns_whole_machines_to_racks(tmp_path: Path) -> None:
    runs = RUNS.replace("owner_of", "whole_rack = true, owner_of")
    plan = Plan(write_plan(tmp_path, runs, "servers_per_machine = 2\nracks = 2"))
    assert [plan.get_failure_domain(server)[-1] for server in range(6)] == list("010010")
    with pytest.raises(ValueError, match="needs the key racks"):
        Plan(write_plan(tmp_path, runs))


def test_write_is_excused_only_by_a_pause_that_covers_its_excess() -> None:
    calls = [Call(0, "create", True, 0, 0, end_us) for end_us in (300_000, 340_000, 360_000)]
    calls.append(Call(0, "stat", False, 0, 0, 900_000))
    pauses_by_cpu = [[(0, 20_000), (90_000, 120_000), (500_000, 700_000)], [(200_000, 230_000)]]
    counts = call_tracer.count_slow_writes(calls, pauses_by_cpu)
    assert counts == {"excused_writes": 1, "slow_writes": 1}


def test_fault_phases_merge_the_writes_of_all_machines() -> None:
    def make_writes(time_us: int, latencies_ms: range) -> list[Call]:
        return [Call(0, "create", True, time_us, 0, time_us + ms * 1000) for ms in latencies_ms]

    fault = Fault("kill", at_seconds=3, seconds=6)
    first = make_writes(1_000_000, range(1, 1001)) + make_writes(2_900_000, range(70, 71))
    second = make_writes(2_000_000, range(1001, 2001)) + make_writes(6_000_000, range(9, 10))
    second += make_writes(9_500_000, range(500, 501)) + [Call(0, "stat", False, 8_000_000, 0, 9**9)]
    summaries = [fault_phases.summarize_fault_phases(calls, fault) for calls in (first, second)]
    assert fault_phases.merge_fault_phases(summaries) == {
        "healthy_longest": 2000, "healthy_p999": 1998, "begin_longest": 70, "begin_p999": 70,
        "during_longest": 9, "during_p999": 9,
    }


def test_audit_reports_only_what_no_failed_write_explains() -> None:
    summary = write_audit.summarize_outcomes(write_audit.Outcome(*line.split()) for line in (
        "mkdir /unknown - OK UNKNOWN", "create /unknown/file - OK ENOENT",
        "create /kept - OK OK", "stat /kept - OK UNKNOWN", "stat /kept - OK ENOENT",
        "create /lost - OK OK", "link /kept /link OK OK",
        "create /removed - OK OK", "unlink /removed - OK OK",
        "create /undecided - OK OK", "unlink /undecided - OK UNKNOWN",
        "mkdir /old - OK OK", "create /old/file - OK OK", "rename /old /new OK OK",
    ))
    tree_paths = {"/kept", "/link", "/removed", "/new", "/new/file"}
    assert write_audit.compare_with_tree([summary], tree_paths) == {
        "audited_paths": 6,
        "lost_writes": ["/lost", "/removed"],
        "unexplained_results": ["stat /kept ENOENT"],
    }


def make_client_figures(host: str, slow_window_count: int, slow_echo_us: int) -> Record:
    """One write in each of 30 windows from 1 s on, of which the first ones take 400 ms."""
    calls = [Call(0, "create", True, 0, 0, 900_000)]  # Of the background.
    for index in range(30):
        time_us = 1_000_000 + index * 50_000
        latency_us = 400_000 if index < slow_window_count else 2000
        calls.append(Call(0, "create", True, time_us, time_us, time_us + latency_us, 1))
    report = {"before_bursts": {}, "bursts": [{"start_s": 1, "end_s": 2.45}]}
    return {"host": host, "bursts": burst_phases.summarize_bursts(calls, report),
            "slow_echo_us": slow_echo_us, "longest_call_us": 900_000,
            "report": {"run": {"longest_write_ms": 400 if slow_window_count else 2}}}


def test_burst_phases_name_the_last_machines() -> None:
    clients = [make_client_figures(*row, 0) for row in (("a", 3), ("b", 25), ("c", 0))]
    rows = {row["phase"]: row for row in burst_phases.make_phase_rows(clients)}
    assert [rows[phase]["half"] for phase in burst_phases.PHASES] == [152, 150, 2]
    assert [rows[phase]["last"] for phase in burst_phases.PHASES] == [400, float("inf"), 150]
    assert rows["relief"]["last_machines"] == "b a c"


def test_only_a_slow_echo_excludes_a_machine() -> None:
    clients = [make_client_figures("a", 0, 100_000), make_client_figures("b", 3, 100_001)]
    assert series_report.summarize_impairment(clients) == {
        "impaired": 1, "unimpaired_onset": 2, "unimpaired_longest": 2, "longest_call": 900,
    }
    clients.append(make_client_figures("c", 3, 5000))
    assert series_report.summarize_impairment(clients)["unimpaired_onset"] == 400


def test_series_runs_and_undoes_the_command_of_a_fault(tmp_path: Path) -> None:
    runs = """[[runs]]
        workload = "creates --burst-rate 500 --burst-seconds 0.2"
        candidates = ["good"]
        [runs.fault]
        action = "command"
        at_seconds = 1
        command = "echo command >> fault.txt"
        undo_command = "echo undo_command >> fault.txt"
        """
    assert perform_series(write_plan(tmp_path, runs)) == 0
    assert (tmp_path / "fault.txt").read_text().split() == ["command", "undo_command"]
    assert "begin_longest" in (tmp_path / "output/summary.txt").read_text()


def test_delay_is_attributed_to_the_incident_that_overlaps_its_hop() -> None:
    call = Call(0, "create", True, 0, 0, 95_000)._asdict() | {
        "server": 0,
        "request_sends_us": [0, 50_000],
        "request_arrivals_us": [51_000],
        "reply_sends_us": [94_000],
        "reply_arrival_us": 95_000,
        "follows_unanswered_request": False,
    }
    machines: list[Record] = [
        {"backups": [1], "incidents": {"pause": [(60_000, 62_000)]}},
        {"incidents": {"slow disk-log": [(55_000, 90_000)]}},
        {"incidents": {"pause": []}},
    ]
    assert call_tracer.explain_operation({"machine": 2, "chain": [call]}, machines) == {
        ("request", "retransmission", 0): 51_000,
        ("server", "backup slow disk-log", 1): 43_000,
        ("reply", "network", 0): 1000,
    }


def test_transit_samples_reveal_a_congested_receiver() -> None:
    sends = [(key, key * 1000) for key in range(100)]
    arrivals = [(key, time_us + (9000 if 40 <= key < 60 else 1000)) for key, time_us in sends]
    machines: list[Record] = [{"incidents": {}}, {"incidents": {}}]
    transits = transit_times.join_samples([{"sent": sends}, {"received": arrivals}])
    transit_times.add_transit_figures(machines, transits)
    assert machines[1] == {"incidents": {"receive queue": [(40_000, 69_000)]}, "receive_ms": 1}


def test_series_continues_after_a_failed_run_and_pauses_a_server(tmp_path: Path) -> None:
    assert perform_series(write_plan(tmp_path, RUNS)) == 1

    summary = (tmp_path / "output/summary.txt").read_text().splitlines()
    assert ["FileNotFoundError" in line for line in summary[1:]] == [True, False, False]
    echo, result = (read_result(tmp_path, name) for name in ("01-creates-echo", "02-creates-good"))
    assert echo["report"]["run"]["operations"] == result["report"]["run"]["operations"] > 3000
    assert result["report"]["run"]["wrong_results"] == 0
    assert result["report"]["final_tree"]["differences"] == 0
    assert sum("fault" in machine for machine in result["machines"]) == 1
    assert sum(machine.get("slow_echo_us", 0) > 0 for machine in result["machines"]) == 2
    assert "loop_running%" in (tmp_path / "output/02-creates-good/details.txt").read_text()
    calls = [call for operation in result["operations"] for call in operation["chain"]]
    assert any(call_tracer.list_hop_boundaries(call) for call in calls)


def test_series_kills_one_of_two_servers_on_a_machine(tmp_path: Path) -> None:
    runs = """[[runs]]
        workload = "creates --burst-rate 500 --burst-seconds 0.2"
        candidates = ["good"]
        fault = {action = "kill", at_seconds = 1.05, server = 4}"""
    assert perform_series(write_plan(tmp_path, runs, "servers_per_machine = 2")) == 0
    output = tmp_path / "output/00-creates-good"
    assert "server 4 " in (output / "status.txt").read_text()
    assert "verify exited with status 0" in (output / "phases.txt").read_text()
    assert "descriptors" in (output / "details.txt").read_text()
    result = read_result(tmp_path, "00-creates-good")
    assert result["report"]["final_tree"]["differences"] == 0
    assert result["machines"][1]["fault"].startswith("kill of server 4 ")
    logs = (tmp_path / "output-1/00-creates-good").glob("server-*")
    assert sorted(log.name for log in logs) == ["server-1.log.gz", "server-4.log.gz"]
