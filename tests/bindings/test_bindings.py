"""The C API and the Python package against real servers."""

import copy
import errno
import os
import pickle
import signal
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath

import pytest

from canopy import Batch, Client


def test_client_cannot_be_pickled(configuration_file: Path) -> None:
    with Client(configuration_file) as client, pytest.raises(TypeError, match="each process"):
        pickle.dumps(client)


def test_copy_of_client_outlives_the_original(configuration_file: Path) -> None:
    with Client(configuration_file) as client:
        copied_client = copy.deepcopy(client)
    with copied_client:
        assert stat.S_ISDIR(copied_client.stat("/").st_mode)


def test_c_program(configuration_file: Path, tmp_path: Path) -> None:
    source, program = Path(__file__).with_name("c_api_test.c"), tmp_path / "c_api_test"
    options = ["-std=c99", "-pedantic", "-Wall", "-Werror", "-lcanopy"]
    subprocess.run(["cc", str(source), "-o", str(program), *options], check=True)
    subprocess.run([program, configuration_file], check=True)


def test_attributes(client: Client, root: PurePosixPath) -> None:
    path = root / "file"
    client.create(path)
    client.chmod(path, 0o640)
    client.chown(path, -1, os.getegid())
    client.truncate(path, 2**40)
    client.utime(path, ns=(-5, 2**60))
    assert client.stat(path)[1:-1] == (
        stat.S_IFREG | 0o640, 1, os.geteuid(), os.getegid(), 2**40, 0, -5, 2**60)
    client.utime(path)
    assert client.stat(path).st_mtime_ns == client.stat(path).st_ctime_ns
    client.check_access(path, os.R_OK)
    with pytest.raises(PermissionError):
        client.check_access(path, os.X_OK)


def test_links_and_renames(client: Client, root: PurePosixPath) -> None:
    client.mknod(root / "fifo", stat.S_IFIFO | 0o600)
    client.symlink("fifo", root / "first")
    client.link(root / "first", root / "second", follow_symlinks=True)
    with pytest.raises(FileExistsError):
        client.rename(root / "first", root / "second", no_replace=True)
    client.rename(root / "first", root / "second", exchange=True)
    assert client.readlink(root / "second") == "fifo"
    assert stat.S_ISLNK(client.lstat(root / "second").st_mode)
    assert client.stat(root / "second").st_nlink == 2
    for name in client.listdir(root):
        client.unlink(root / name)
    assert client.listdir(root) == []
    client.rmdir(root)


def test_xattrs(client: Client, root: PurePosixPath) -> None:
    client.setxattr(root, "user.a", b"\0\xff\0")
    assert client.getxattr(root, "user.a") == b"\0\xff\0"
    assert client.listxattr(root) == ["user.a"]
    with pytest.raises(FileExistsError):
        client.setxattr(root, "user.a", b"", os.XATTR_CREATE)
    client.removexattr(root, "user.a")
    with pytest.raises(OSError, match=os.strerror(errno.ENODATA)):
        client.setxattr(root, "user.a", b"", os.XATTR_REPLACE)


def test_errors_name_their_paths(client: Client, root: PurePosixPath) -> None:
    with pytest.raises(FileNotFoundError, match="'/absent' -> '/other'"):
        client.rename("/absent", "/other")
    client.create(root / "file")
    with pytest.raises(NotADirectoryError, match=f"'{root}/file'$"):
        client.listdir(root / "file")


def test_invalid_arguments(client: Client, root: PurePosixPath, tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="null byte"):
        client.rmdir(f"{root}\0suffix")
    with pytest.raises(OverflowError, match="uid"):
        client.chown(root, 2**32, -1)
    with pytest.raises(OSError, match=os.strerror(errno.ENAMETOOLONG)):
        client.stat("/x" * 3000)
    with pytest.raises(ConnectionError, match="absent.toml"):
        Client(tmp_path / "absent.toml")
    client.close()
    with pytest.raises(ValueError, match="closed"):
        client.stat("/")


def test_batch_and_paged_listing(client: Client, root: PurePosixPath) -> None:
    names = [str(index) for index in range(3000)] + [os.fsdecode(b"\xff\n")]
    batch = Batch()
    for name in names:
        batch.create(root / name)
    client.execute_batch(batch)
    stats = {name: batch.stat(root / name) for name in names}
    client.execute_batch(batch)
    assert dict(client.scandir(root)) == {name: stats[name].get_result() for name in names}


def test_closed_client_keeps_batch(configuration_file: Path, client: Client,
                                   root: PurePosixPath) -> None:
    batch = Batch()
    batch.create(root / "file")
    closed_client = Client(configuration_file)
    closed_client.close()
    with pytest.raises(ValueError, match="closed"):
        closed_client.execute_batch(batch)
    client.execute_batch(batch)
    assert client.listdir(root) == ["file"]


def test_failed_call_does_not_stop_batch(client: Client, root: PurePosixPath) -> None:
    batch = Batch()
    failed, created = batch.mkdir(root), batch.create(root / "file")
    with pytest.raises(RuntimeError, match="not been executed"):
        created.get_result()
    with pytest.raises(FileExistsError):
        client.execute_batch(batch)
    assert isinstance(failed.get_error(), FileExistsError) and created.get_error() is None
    batch.mkdir(root)
    client.execute_batch(batch, check=False)


def test_threads_share_client(client: Client, root: PurePosixPath) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(client.create, [root / str(index) for index in range(200)]))
    assert len(client.listdir(root)) == 200


def test_inherited_client_fails_in_child_process(client: Client) -> None:
    pid = os.fork()
    if pid == 0:
        try:
            client.stat("/")
        except OSError as error:
            os._exit(error.errno or 0)
        os._exit(0)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == errno.ENOTCONN


def test_batch_that_an_inherited_client_refuses_can_be_repeated(
        client: Client, configuration_file: Path, root: PurePosixPath) -> None:
    batch = Batch()
    batch.create(root / "file")
    pid = os.fork()
    if pid == 0:
        try:
            client.execute_batch(batch)
        except OSError:
            Client(configuration_file).execute_batch(batch)
        finally:
            os._exit(0)
    os.waitpid(pid, 0)
    assert client.listdir(root) == ["file"]


def test_scandir_resolves_its_path_at_the_call(client: Client, root: PurePosixPath) -> None:
    with pytest.raises(FileNotFoundError):
        client.scandir(root / "first")
    client.mkdir(root / "first")
    client.create(root / "first/file")
    entries = client.scandir(root / "first")
    client.rename(root / "first", root / "second")
    assert [entry.name for entry in entries] == ["file"]


def test_listdir_of_a_directory_that_is_being_replaced(client: Client, root: PurePosixPath) -> None:
    def replace_directory() -> None:
        for _ in range(200):
            client.mkdir(root / "new")
            client.rename(root / "new", root / "current")

    client.mkdir(root / "current")
    with ThreadPoolExecutor(1) as executor:
        replacer = executor.submit(replace_directory)
        while not replacer.done():
            assert client.listdir(root / "current") == []
        replacer.result()


def test_arguments_are_checked_as_in_os(client: Client, root: PurePosixPath) -> None:
    path = root / "file"
    client.create(path)
    client.setxattr(path, "user.a", bytearray(b"value"))
    assert client.getxattr(path, "user.a") == b"value"
    with pytest.raises(OSError, match="Invalid argument"):
        client.setxattr(path, "user.a", b"", 4)
    with pytest.raises(OSError, match="Invalid argument"):
        client.truncate(path, -1)
    with pytest.raises(OSError, match="Invalid argument"):
        client.mknod(root / "device", stat.S_IFCHR, 2**40)


def test_create_of_an_existing_socket_fails(client: Client, root: PurePosixPath) -> None:
    client.mknod(root / "socket", stat.S_IFSOCK | 0o600)
    with pytest.raises(OSError, match="No such device"):
        client.create(root / "socket", exist_ok=True)


def test_interrupted_batch_is_not_executed_again(
        client: Client, root: PurePosixPath, monkeypatch: pytest.MonkeyPatch) -> None:
    def raise_timeout(*arguments: object) -> None:  # As a signal handler does.
        raise TimeoutError

    batch = Batch()
    batch.create(root / "file")
    with monkeypatch.context() as patch, pytest.raises(TimeoutError):
        patch.setattr("canopy._library.library.canopy_get_responses", raise_timeout)
        client.execute_batch(batch)
    client.unlink(root / "file")
    client.execute_batch(batch)
    assert client.listdir(root) == []


def test_child_opens_a_client_while_threads_close_theirs(configuration_file: Path) -> None:
    is_finished = False

    def reopen_clients() -> None:
        while not is_finished:
            Client(configuration_file).stat("/")

    with ThreadPoolExecutor(4) as executor:
        threads = [executor.submit(reopen_clients) for _ in range(4)]
        try:
            for _ in range(200):
                pid = os.fork()
                if pid == 0:
                    try:
                        signal.alarm(60)
                        Client(configuration_file).stat("/")
                        os._exit(0)
                    finally:
                        os._exit(1)
                assert os.waitpid(pid, 0)[1] == 0
        finally:
            is_finished = True
        for thread in threads:
            thread.result()
