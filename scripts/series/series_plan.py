"""The plan of a series. docs/benchmarks.md describes its file."""
import hashlib
import shlex
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

SERVER_PORT = 7000
CONTROLLER_PORTS = (7100, 7101, 7102)
ETCD_PORT = 7200
SLOW_ECHO_PORT = 7250
GROUP_PORT = 7300
MAX_SERVERS_PER_MACHINE = CONTROLLER_PORTS[0] - SERVER_PORT
ECHO = "echo"
FAULT_ACTIONS = ("kill", "pause", "command")


@dataclass(frozen=True)
class Candidate:
    program: str
    server_settings: str = ""  # TOML that precedes the generated configuration.
    controller_settings: str = ""
    client_settings: str = ""
    replay_options: str = ""
    mounts: int = 0  # On each client machine. With 0, the replay uses the library.
    mount_options: str = ""  # Of `canopy mount`.
    environment: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Fault:
    action: str  # One of FAULT_ACTIONS.
    at_seconds: float
    seconds: float = 0  # Until the restart or the resumption; 0 for never.
    server: int = 0
    owner_of: str = ""  # Instead of `server`: this directory's owner, a second before the fault.
    whole_rack: bool = False  # It hits every server in that server's rack.
    # With a period, a pause takes only this share of each period, until `seconds` have passed.
    period_seconds: float = 0
    paused_share: float = 0.8
    # For "command": shell commands for the server's machine.
    command: str = ""
    undo_command: str = ""


@dataclass(frozen=True)
class Run:
    name: str
    workload: tuple[str, ...]  # The kind, and the options of `canopy bench generate`.
    candidate_name: str
    fault: Fault | None
    is_traced: bool


class Plan:
    def __init__(self, path: Path) -> None:
        """Raises ValueError."""
        text = path.read_text()
        self.digest = hashlib.sha256(text.encode()).hexdigest()
        self.runs: list[Run] = []
        try:
            values = tomllib.loads(text)
            self.servers: list[str] = values.pop("servers").split()
            self.servers_per_machine: int = values.pop("servers_per_machine", 1)
            if self.servers_per_machine not in range(1, MAX_SERVERS_PER_MACHINE + 1):
                raise ValueError(f"servers_per_machine is {self.servers_per_machine!r}, "
                                 f"expected 1 to {MAX_SERVERS_PER_MACHINE}")
            self.server_count = len(self.servers) * self.servers_per_machine
            self.rack_count: int = values.pop("racks", 0)
            self.clients: list[str] = values.pop("clients").split()
            self.coordinator: str = values.pop("coordinator")
            self.controllers: list[str] = values.pop(
                "controllers", f"{self.coordinator} " * len(CONTROLLER_PORTS)
            ).split()
            self.port_offset: int = values.pop("port_offset", 0)
            self.process_count: int = values.pop("processes", 12)
            self.start_delay_seconds: float = values.pop("start_delay_seconds", 12)
            self.settle_seconds: float = values.pop("settle_seconds", 0)
            self.health_timeout_seconds: float = values.pop("health_timeout_seconds", 60)
            self.command_timeout_seconds: float = values.pop("command_timeout_seconds", 600)
            self.workload_options: list[str] = shlex.split(values.pop("workload_options", ""))
            directory = path.resolve().parent
            self.site = directory / values.pop("site", "site")
            self.tools = directory / values.pop("tools")
            self.candidates = {
                name: Candidate(**fields | {"program": str(directory / fields["program"])})
                for name, fields in values.pop("candidates").items()
            }
            for group in values.pop("runs"):
                self.add_runs(**group)
        except KeyError as error:
            raise ValueError(f"{path}: the key {error} is missing") from error
        except (TypeError, AttributeError, ValueError) as error:
            raise ValueError(f"{path}: {error}") from error
        if values:
            raise ValueError(f"{path}: unknown keys {sorted(values)}")
        self.hosts = [*self.servers, *self.clients, self.coordinator]
        if len(self.controllers) != len(CONTROLLER_PORTS) or set(self.controllers) - {*self.hosts}:
            raise ValueError(f"{path}: controllers is {self.controllers}, "
                             f"expected {len(CONTROLLER_PORTS)} of the plan's machines")

    def add_runs(
        self,
        workload: str,
        candidates: list[str],
        repeat: int = 1,
        fault: dict[str, str] | None = None,
        trace: bool | None = None,
    ) -> None:
        # A capture identifies a server by its address.
        if trace and self.servers_per_machine > 1:
            raise ValueError("trace = true needs servers_per_machine = 1")
        is_traced = self.servers_per_machine == 1 and trace is not False
        kind, *options = shlex.split(workload)
        # An option of the group replaces the common one.
        common = dict(zip(self.workload_options[::2], self.workload_options[1::2]))
        options += [word for pair in common.items() if pair[0] not in options for word in pair]
        parsed_fault = Fault(**fault) if fault else None  # type: ignore[arg-type]
        if parsed_fault and (parsed_fault.action not in FAULT_ACTIONS or ECHO in candidates):
            raise ValueError(f"a fault needs an action among {FAULT_ACTIONS}, "
                             "and no echo among candidates")
        if parsed_fault and (parsed_fault.action == "command") != bool(parsed_fault.command):
            raise ValueError("a fault has a command if and only if its action is command")
        if parsed_fault and parsed_fault.server not in range(self.server_count):
            raise ValueError(f"a fault's server is {parsed_fault.server!r}, "
                             f"expected 0 to {self.server_count - 1}")
        if parsed_fault and parsed_fault.whole_rack and not self.rack_count:
            raise ValueError("whole_rack = true needs the key racks")
        for name in candidates * repeat:
            if name != ECHO and name not in self.candidates:
                raise ValueError(f"unknown candidate {name!r}")
            run_name = f"{len(self.runs):02}-{kind}-{name}"
            self.runs.append(Run(run_name, (kind, *options), name, parsed_fault, is_traced))

    def format_address(self, host: str, port: int) -> str:
        return f"{host}:{port + self.port_offset}"

    def list_machine_servers(self, machine_index: int) -> range:
        """The ids of the servers that the machine runs."""
        if machine_index >= len(self.servers):
            return range(0)
        return range(machine_index, self.server_count, len(self.servers))

    def get_failure_domain(self, server: int) -> str:
        machine_index = server % len(self.servers)
        if self.rack_count:
            return f"rack-{machine_index % self.rack_count}"
        return self.servers[machine_index]

    def list_server_addresses(self) -> list[str]:
        """In the order of the ids."""
        ports = range(SERVER_PORT, SERVER_PORT + self.servers_per_machine)
        return [self.format_address(host, port) for port in ports for host in self.servers]
