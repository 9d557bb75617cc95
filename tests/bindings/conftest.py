"""One local cluster for all tests."""

import os
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import pytest

import canopy


@pytest.fixture(name="configuration_file", scope="session")
def run_cluster() -> Iterator[Path]:
    command = [os.environ["CANOPY_PROGRAM"], "cluster"]
    with tempfile.TemporaryDirectory() as directory:
        options = ["--servers", "3", "--shards-per-server", "1"]
        subprocess.run([*command, "up", directory, *options], check=True)
        yield Path(directory, "client.toml")
        subprocess.run([*command, "down", directory], check=True)


@pytest.fixture(name="client")
def open_client(configuration_file: Path) -> Iterator[canopy.Client]:
    with canopy.Client(configuration_file) as client:
        yield client


@pytest.fixture(name="root")
def make_test_directory(client: canopy.Client) -> PurePosixPath:
    root = PurePosixPath("/", uuid.uuid4().hex)
    client.mkdir(root)
    return root
