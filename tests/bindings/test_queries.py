"""The tree queries of the Python package, and so of the C and C++ libraries."""

import errno
import os
from datetime import datetime, timedelta
from pathlib import Path, PurePosixPath

import pytest

from canopy import Batch, Client, Filter, FoundEntry


def test_find_sum_and_delete(client: Client, root: PurePosixPath) -> None:
    old_path = root / "d" / os.fsdecode(b"\xff\n.bam")
    client.mkdir(root / "d")
    client.create(old_path)
    client.truncate(old_path, 100)
    client.utime(old_path, ns=(0, 0))
    client.link(old_path, root / "link")
    where = Filter(uid=os.geteuid(), gid=os.getegid(), types="fl", name="*.bam", larger_than=99,
                   older_than=timedelta(days=30), changed_since=datetime(2020, 1, 1))
    expected = [(str(old_path), client.stat(old_path))]
    assert list(client.find(root, where)) == expected
    assert client.measure_usage(root) == ((2, 1, 100), {})
    assert client.measure_usage(root, by="age").rows == {0: (1, 1, 0), 730 * 86400: (1, 0, 100)}
    assert client.measure_usage(root, where, by="directory").rows == {f"{root}/d": (1, 0, 100)}
    deleted: list[FoundEntry] = []
    assert client.delete_matches(root, where, on_delete=deleted.append) == 1
    assert deleted == expected and client.listdir(root / "d") == []


def test_search_outlives_client_and_reports_progress(configuration_file: Path,
                                                     root: PurePosixPath) -> None:
    counts: list[int] = []
    with Client(configuration_file) as client:
        batch = Batch()
        for index in range(5000):
            batch.create(root / str(index))
        client.execute_batch(batch)
        abandoned = client.find(root)
        assert next(abandoned).path == str(root) and next(abandoned).path != str(root)
        entries = client.find(root, on_progress=counts.append)
    assert len({entry.path for entry in entries}) == 5001
    assert counts == sorted(counts) and counts[-1] == 5000 and len(set(counts)) > 2


def test_errors(client: Client, root: PurePosixPath) -> None:
    with pytest.raises(FileNotFoundError):
        client.measure_usage(root / "absent")
    errors: list[OSError] = []
    assert not list(client.find(root / "absent", on_error=errors.append))
    assert [(error.errno, error.filename) for error in errors] == [(errno.ENOENT, f"{root}/absent")]
    for where in [Filter(name="["), Filter(name=""), Filter(types=""), Filter(types="x"),
                  Filter(older_than=timedelta(-1))]:
        with pytest.raises(ValueError):
            client.delete_matches(root, where)
    with pytest.raises(OverflowError):
        client.find(root, Filter(uid=2**32))
