"""Fixtures for the tests that run_nfs_tests.py starts in a guest."""

import os
import struct
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator

import pytest

from nfs_server import HOST_COUNT, mount_export, run_shell, start_server

WRITE_SIZE = 65536
STORAGE_SIZE = 256 << 20
SESSION_TIMEOUT_S = 20


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--build-directory", type=Path, required=True)
    parser.addoption("--nfs-version", required=True)
    parser.addoption("--server-clock-offset-s", type=int, required=True)
    parser.addoption("--seed", type=int, required=True)
    parser.addoption("--model-seconds", type=int, required=True)


def wait_until(condition: Callable[[], object], timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after timeout_s={timeout_s}"
        time.sleep(0.02)


class Storage:
    """An exported file system of STORAGE_SIZE bytes, and one mount of it on each host."""

    def __init__(self, root: Path, nfs_version: str) -> None:
        self.server_path = root / "export"
        self.server_path.mkdir()
        run_shell(f"""mkfs.ext4 -q -m 0 -b 4096 {root}/image {STORAGE_SIZE >> 20}M
                      mount -o loop {root}/image {self.server_path}""")
        start_server(self.server_path)
        options = f"vers={nfs_version},wsize={WRITE_SIZE}"
        self.host_paths = [root / f"host-{host}" for host in range(HOST_COUNT)]
        for host, path in enumerate(self.host_paths):
            mount_export(host, path, options)
        self.second_superblock_path = root / "host-0-again"
        mount_export(0, self.second_superblock_path, options)

    def get_free_size(self) -> int:
        usage = os.statvfs(self.server_path)
        return usage.f_bavail * usage.f_frsize

    def limit_free_size(self, size: int) -> None:
        self.remove_limit()
        os.sync()
        with (self.server_path / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, self.get_free_size() - size)

    def remove_limit(self) -> None:
        (self.server_path / "filler").unlink(missing_ok=True)
        os.sync()


class Cluster:
    def __init__(self, root: Path, storage: Storage, environment: dict[str, str]) -> None:
        self.root = root
        self.environment = {**environment, "CANOPY_CONFIG": str(root / "cluster/client.toml")}
        self.data_directory = storage.server_path / root.name
        self.data_directory.mkdir()
        self.processes: dict[Path, subprocess.Popen[bytes]] = {}
        self.run_command("cluster", "up", root / "cluster", "--shards-per-server", "1",
                         "--balancer", "off", "--adaptive-failover", "off")

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run(["canopy", *arguments], env=self.environment, check=True)

    def create_snapshot(self, name: str) -> None:
        """A cut fails rather than stall the writers, and an emulated shard is often too slow."""
        command = ["canopy", "snapshot", "create", name]
        wait_until(lambda: subprocess.run(command, env=self.environment).returncode == 0)

    def add_mount(self, nfs_path: Path) -> Path:
        path = self.root / f"mount-{len(self.processes)}"
        path.mkdir()
        process = subprocess.Popen(
            ["canopy", "mount", path, "--foreground", "--polling", "off", "--session-timeout",
             str(SESSION_TIMEOUT_S), "--data-directory", nfs_path / self.data_directory.name],
            env=self.environment)
        self.processes[path] = process
        wait_until(lambda: path.is_mount() or process.poll() is not None)
        assert process.poll() is None
        return path

    def kill_mount(self, path: Path) -> None:
        if self.processes[path].poll() is None:
            self.processes[path].kill()
            self.processes[path].wait()
            subprocess.run(["umount", "--lazy", "--no-canonicalize", path], check=True)

    def stop_processes(self) -> None:
        for path in self.processes:
            self.kill_mount(path)
        self.run_command("cluster", "down", self.root / "cluster")


@pytest.fixture(scope="session")
def root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("nfs")


@pytest.fixture(scope="session")
def environment(root: Path, pytestconfig: pytest.Config) -> dict[str, str]:
    """For programs whose clock differs from the NFS server's, which is that of the kernel."""
    build_directory = pytestconfig.getoption("build_directory")
    offset_ns = -pytestconfig.getoption("server_clock_offset_s") * 10**9
    (root / "clock-offsets").write_bytes(struct.pack("qq", 0, offset_ns))
    (root / "clock-offsets").chmod(0o644)
    return {**os.environ,
            "PATH": f"{build_directory}/bin:{os.environ['PATH']}",
            "LD_PRELOAD": str(next(build_directory.rglob("libcanopy_clock_shim.so"))),
            "CANOPY_TEST_CLOCK_OFFSETS": str(root / "clock-offsets")}


@pytest.fixture(scope="session")
def storage(root: Path, pytestconfig: pytest.Config) -> Storage:
    return Storage(root, pytestconfig.getoption("nfs_version"))


@pytest.fixture(autouse=True)
def unlimited_storage(storage: Storage) -> None:
    storage.remove_limit()


@pytest.fixture(scope="module")
def cluster(root: Path, storage: Storage, environment: dict[str, str],
            request: pytest.FixtureRequest) -> Iterator[Cluster]:
    module_cluster = Cluster(root / request.module.__name__, storage, environment)
    yield module_cluster
    module_cluster.stop_processes()


@pytest.fixture(scope="module")
def mounts(cluster: Cluster, storage: Storage) -> list[Path]:
    return [cluster.add_mount(path) for path in storage.host_paths]
