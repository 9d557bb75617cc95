"""The mount model, with each of its mounts on one of two NFS clients."""

import subprocess

import pytest

from nfs_fixtures import Storage

TEST_NAMES = ("KeepsContractDuringCrashesAndMoves", "WritersShareFilesDuringShortOutages",
              "ExpiredWritersOverwriteNothing")


@pytest.mark.parametrize("name", TEST_NAMES)
def test_mount_model(name: str, storage: Storage, environment: dict[str, str],
                     pytestconfig: pytest.Config) -> None:
    # An emulated machine is about ten times slower, and so are its sessions and faults.
    subprocess.run(
        ["mount_model_test", "--gtest_color=no", f"--gtest_filter=MountModelTest.{name}",
         "--storage", *storage.host_paths, "--mount-option", "polling=off",
         "--seed", str(pytestconfig.getoption("seed")),
         "--seconds", str(pytestconfig.getoption("model_seconds")),
         "--session-timeout", "15", "--fault-interval-ms", "5000",
         "--mtime-tolerance-ms", "500",
         *(["--no-fallocate"] if pytestconfig.getoption("nfs_version") != "4.2" else [])],
        env=environment, check=True)
