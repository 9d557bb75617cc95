"""What NFS does differently from a local file system."""

import errno
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from nfs_fixtures import WRITE_SIZE, Cluster, Storage, wait_until


def append_bytes(path: Path, contents: bytes, repetition_count: int = 1) -> None:
    with path.open("ab", buffering=0) as file:
        for _ in range(repetition_count):
            assert file.write(contents) == len(contents)
        os.fsync(file.fileno())


def test_reader_gets_no_zeros_from_a_large_append(mounts: list[Path]) -> None:
    record = b"r" * 8 * WRITE_SIZE
    record_count = 12
    (mounts[0] / "followed").touch()
    # With these flags, reads bypass the page cache on every kernel.
    with (mounts[1] / "followed").open("a+b", buffering=0) as file, ThreadPoolExecutor() as pool:
        appends = pool.submit(append_bytes, mounts[0] / "followed", record, record_count)
        offset = 0
        while offset < record_count * len(record) and not (appends.done() and appends.exception()):
            contents = os.pread(file.fileno(), 1 << 20, offset)
            assert contents.count(0) == 0, f"offset={offset}"
            offset += len(contents)
        appends.result()


def test_short_append_ends_at_its_count(mounts: list[Path], storage: Storage) -> None:
    record = b"r" * 8 * WRITE_SIZE
    for index in range(1, 7):
        name = f"short-{index}"
        (mounts[0] / name).write_bytes(b"header")
        storage.limit_free_size(index * WRITE_SIZE + WRITE_SIZE // 2)
        with (mounts[0] / name).open("ab", buffering=0) as file:
            size = file.write(record)
            assert size < len(record)
            storage.remove_limit()
            file.write(b"same mount")
        append_bytes(mounts[1] / name, b"other mount")
        assert (mounts[1] / name).read_bytes() == (
            b"header" + record[:size] + b"same mount" + b"other mount")


def test_repeated_copy_has_the_append_of_another_host(
        cluster: Cluster, mounts: list[Path], storage: Storage) -> None:
    contents = b"c" * (5 * WRITE_SIZE + 100)
    (mounts[1] / "copied").write_bytes(contents)
    cluster.create_snapshot("before-failed-copy")
    storage.limit_free_size(len(contents) // 2)
    with (mounts[0] / "copied").open("r+b", buffering=0) as file:
        with pytest.raises(OSError) as failure:
            file.write(b"C")
        assert failure.value.errno == errno.ENOSPC
        append_bytes(mounts[1] / "copied", b"appended")
        storage.remove_limit()
        file.write(b"C")
    assert (mounts[1] / "copied").read_bytes() == b"C" + contents[1:] + b"appended"


def test_copy_keeps_holes(cluster: Cluster, mounts: list[Path]) -> None:
    with (mounts[0] / "sparse").open("wb") as file:
        file.seek((8 << 20) + 1)
        file.write(b"end")
    cluster.create_snapshot("before-sparse-copy")
    with (mounts[1] / "sparse").open("r+b") as file:
        file.write(b"s")
    assert (mounts[0] / "sparse").read_bytes() == b"s" + bytes(8 << 20) + b"end"
    assert (mounts[0] / "sparse").stat().st_blocks * 512 < 1 << 20


def test_two_superblocks_of_one_host_agree_on_the_size(
        cluster: Cluster, mounts: list[Path], storage: Storage) -> None:
    first = mounts[0]
    second = cluster.add_mount(storage.second_superblock_path)
    names = [f"delegated-{index}" for index in range(3)]
    for name in names:
        (first / name).write_bytes(b"old")
    cluster.create_snapshot("before-delegation")
    for name in names:
        with (first / name).open("rb"):
            (first / name).write_bytes(b"new")
            append_bytes(second / name, b"appended")
            assert (first / name).read_bytes() == b"newappended"
            assert (first / name).stat().st_size == len(b"newappended")


def test_crash_during_a_copy_loses_nothing(
        cluster: Cluster, mounts: list[Path], storage: Storage) -> None:
    contents = os.urandom(1 << 20) * 24
    crashing = cluster.add_mount(storage.host_paths[0])
    (crashing / "large").write_bytes(contents)
    cluster.create_snapshot("before-crash")
    storage.limit_free_size(len(contents) * 9 // 8)  # For one copy, and no partial one.
    free_size = storage.get_free_size()
    with subprocess.Popen(["dd", "if=/dev/zero", f"of={crashing}/large", "bs=1", "count=1",
                           "conv=notrunc"]) as writer:
        wait_until(lambda: storage.get_free_size() < free_size - len(contents) // 4)
        cluster.kill_mount(crashing)
    assert writer.returncode != 0
    with (mounts[1] / "large").open("r+b", buffering=0) as file:
        file.write(b"w")
    is_file_intact = (mounts[1] / "large").read_bytes() == b"w" + contents[1:]
    is_snapshot_intact = (mounts[1] / ".snapshots/before-crash/large").read_bytes() == contents
    assert is_file_intact and is_snapshot_intact


def test_open_for_writing_keeps_an_explicit_mtime(mounts: list[Path]) -> None:
    with (mounts[0] / "preserved").open("wb", buffering=0) as file:
        file.write(b"contents")
        os.utime(file.fileno(), (5, 5))
    (mounts[1] / "preserved").open("ab").close()
    assert [(mount / "preserved").stat().st_mtime for mount in mounts] == [5, 5]


def test_mtime_of_an_unsettled_write_is_from_the_cluster_clock(mounts: list[Path]) -> None:
    (mounts[0] / "output").write_bytes(b"old")
    with (mounts[0] / "output").open("ab", buffering=0) as file:
        (mounts[0] / "input").touch()
        file.write(b"new")
        output_mtime = (mounts[1] / "output").stat().st_mtime
    assert output_mtime >= (mounts[1] / "input").stat().st_mtime
