"""The text reports of a series."""
import statistics
from typing import Any

import call_tracer
from burst_phases import make_latency_rows, make_phase_rows
from call_tracer import Record
from fault_phases import merge_fault_phases
from slow_echo import IMPAIRED_DELAY_US

OUTLIER_FACTOR = 3
BUSY_CPU_STATES = ("user", "nice", "system", "irq", "softirq")
TICK_US = 10_000  # The unit of /proc/stat.


def format_table(rows: list[Record]) -> str:
    columns = list(dict.fromkeys(key for row in rows for key in row))

    def format_cell(value: Any) -> str:
        if isinstance(value, float):
            return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
        return "-" if value is None else str(value)

    lines = [columns] + [[format_cell(row.get(key)) for key in columns] for row in rows]
    widths = [max(map(len, cells)) for cells in zip(*lines)]
    return "".join("  ".join(map(str.ljust, line, widths)).rstrip() + "\n" for line in lines)


def list_clients(result: Record) -> list[Record]:
    return [machine for machine in result["machines"] if "slow_echo_us" in machine]


def list_failover_events(result: Record) -> list[str]:
    """Any controller can become the active one."""
    return sorted(line for machine in result["machines"] for line in machine["failovers"])


def summarize_impairment(clients: list[Record]) -> Record:
    unimpaired = [client for client in clients if client["slow_echo_us"] <= IMPAIRED_DELAY_US]
    onsets = (row["p99.9"] for row in make_latency_rows(unimpaired) if row["of"] == "onset")
    writes_ms = (client["report"]["run"]["longest_write_ms"] for client in unimpaired)
    return {
        "impaired": len(clients) - len(unimpaired),
        "unimpaired_onset": max(filter(None, onsets), default=None),
        "unimpaired_longest": max(filter(None, writes_ms), default=None),
        "longest_call": max(client["longest_call_us"] for client in clients) / 1000,
    }


def make_resource_rows(machines: list[Record], role: str) -> list[Record]:
    """Each resource's percentage of a burst's onset, over all bursts and `machines`."""
    samples = [(sample, machine["host"]) for machine in machines
               for sample in machine["onset_resources"]]
    rows = []
    for name in dict.fromkeys(name for sample, _ in samples for name in sample):
        values = sorted((sample[name], host) for sample, host in samples if name in sample)
        rows.append({"role": role, "resource": name, "least": values[0][0],
                     "median": values[len(values) // 2][0], "90%": values[len(values) * 9 // 10][0],
                     "most": values[-1][0], "most_on": values[-1][1]})
    return rows


def make_usage_rows(machines: list[Record]) -> list[Record]:
    """What one server process holds at the end of the run."""
    usages = [usage for machine in machines for usage in machine["server_usage"]]
    return [{"per server": name, "median": statistics.median(usage[name] for usage in usages),
             "most": max(usage[name] for usage in usages)} for name in usages[0]]


def make_run_row(result: Record, server_machine_count: int) -> Record:
    report, machines = result["report"], result["machines"]
    run, worst = report["run"], report["worst_burst"]
    quiet = report["between_bursts"] or run
    first_part = machines[server_machine_count]["replay"]
    costs = first_part.get("servers", {})
    events = list_failover_events(result)
    packet_count = sum(machine.get("packet_count", 0) for machine in machines)
    client_tick_count = sum(
        machine["counters"].get(f"cpu.{state}", 0)
        for machine in machines[server_machine_count:-1]
        for state in BUSY_CPU_STATES
    )
    return {
        "onset": worst.get("onset_p999_ms"),
        "relief": worst.get("relative_relief_ms"),
        "longest": run["longest_write_ms"],
        "over_300": sum(machine.get("slow_writes", 0) for machine in machines),
        "excused": sum(machine.get("excused_writes", 0) for machine in machines),
        **summarize_impairment(list_clients(result)),
        "read": quiet["median_read_ms"],
        "write": quiet["median_write_ms"],
        "write_p999": quiet["write_p999_ms"],
        "before_p999": report["before_bursts"].get("write_p999_ms"),
        "background_p999": run["background_p999_ms"],
        "forwards": costs.get("forwards_per_op"),
        "packets": packet_count / run["operations"] or None,
        "cpu_us": costs.get("cpu_us_per_op"),
        "before_cpu_us": first_part.get("before_bursts", {}).get("cpu_us_per_op"),
        "client_cpu_us": client_tick_count * TICK_US / run["operations"],
        "failovers": sum(": failover from server " in line for line in events),
        "false_failovers": sum(": false failover" in line for line in events),
        "slow_servers": sum(": slow, because" in line for line in events),
        "errors": run["wrong_results"] + run["unknown_results"],
        "tree_differences": report.get("final_tree", {}).get("differences"),
    } | {
        name: len(value) if isinstance(value, list) else value
        for name, value in report.get("write_audit", {}).items()
    } | merge_fault_phases([row["fault_phases"] for row in machines if "fault_phases" in row])


def make_machine_row(result: Record, index: int) -> Record:
    machine = result["machines"][index]
    counters = machine["counters"]
    tick_count = sum(count for name, count in counters.items() if name.startswith("cpu."))
    # Gaps between packets mean nothing while the load is still rising.
    begin_us = round(call_tracer.find_quiet_start_us(result["report"]))
    end_us = round(result["report"]["run"]["duration_s"] * 1e6)
    row = {
        "host": machine["host"],
        "idle%": 100 * counters.get("cpu.idle", 0) / tick_count,
        "steal%": 100 * counters.get("cpu.steal", 0) / tick_count,
    }
    for kind in ("pause", "receive gap", "slow turn", "slow disk-log"):
        intervals = machine["incidents"].get(kind, [])
        label = kind.split()[-1]
        total_us = call_tracer.measure_overlap_us(intervals, begin_us, end_us)
        row[f"{label}%"] = 100 * total_us / (end_us - begin_us)
        lengths_us = [end - begin for begin, end in intervals if begin_us < begin and end < end_us]
        row[f"max_{label}"] = max(lengths_us, default=0) / 1000
    row |= {name: counters.get(name, 0) for name in ("RetransSegs", "dropped_packets")}
    row |= {name: machine.get(name) for name in ("send_ms", "receive_ms")}
    row["drift_ms"] = machine["clock_drift_us"] / 1000
    if "report" in machine:
        run = machine["report"]["run"]
        return row | {"median": run["median_ms"], "write_p999": run["write_p999_ms"],
                      "longest": run["longest_write_ms"], "over_300": machine.get("slow_writes", 0),
                      "slow_echo": machine["slow_echo_us"] / 1000}
    durations_ms = [
        (call["end_us"] - call["start_us"]) / 1000
        for operation in result["operations"]
        if operation["class"].startswith("typical")
        and (call := operation["chain"][0]).get("server") == index
    ]
    return row | {"median": statistics.median(durations_ms) if durations_ms else None,
                  "fault": machine.get("fault")}


def list_outliers(machine_rows: list[Record]) -> list[str]:
    """The machines whose median call is OUTLIER_FACTOR times that of the median machine."""
    medians = {row["host"]: row["median"] for row in machine_rows if row["median"]}
    limit = OUTLIER_FACTOR * statistics.median(medians.values())
    return [host for host, median in medians.items() if median >= limit]


def format_run_details(result: Record) -> str:
    rows = [make_machine_row(result, index) for index in range(len(result["machines"]))]
    text = format_table(result["report"]["bursts"]) + f"outliers: {list_outliers(rows)}\n"
    clients = list_clients(result)
    servers = [machine for machine in result["machines"][:-1] if machine not in clients]
    text += format_table(make_phase_rows(clients)) + format_table(make_latency_rows(clients))
    text += format_table(make_resource_rows(servers, "server")
                         + make_resource_rows(clients, "client"))
    text += format_table(make_usage_rows(servers))
    text += "".join(f"{line}\n" for line in list_failover_events(result))
    classes = call_tracer.summarize_operations(result["operations"], result["machines"])
    for name, figures in classes.items():
        text += f"{name}\n" + "".join(f"  {key}: {value}\n" for key, value in figures.items())
    return text + format_table(rows)
