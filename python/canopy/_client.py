"""Blocking and pipelined execution of the calls."""

import ctypes
import errno
import functools
import itertools
import os
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Concatenate, Generic, NoReturn, ParamSpec, TypeVar

from canopy import _calls as calls
from canopy import _library as native
from canopy._calls import Call, DirEntry, PathArgument
from canopy._library import WITH_ATTRIBUTES, Response, library
from canopy._queries import (ErrorHandler, Filter, FoundEntry, Grouping, ProgressHandler, TreeUsage,
                             convert_usage, make_query)

T = TypeVar("T")
P = ParamSpec("P")

_MAX_TIMEOUT_MS = 2**32 - 1


class Pending(Generic[T]):
    """The outcome of one call of a Batch."""

    __slots__ = ("_request", "_decode", "_errno", "_value")

    def __init__(self, call: Call[T]) -> None:
        self._request, self._decode = call
        self._errno: int | None = None

    def _store_response(self, response: Response) -> None:
        self._errno = response.error
        if not self._errno:
            self._value = self._decode(response)

    def get_error(self) -> OSError | None:
        """Return None if the call succeeded. Raises RuntimeError if it has not been executed."""
        if self._errno is None:
            raise RuntimeError("the batch has not been executed")
        if not self._errno:
            return None
        path, destination = self._request.path, self._request.destination
        return OSError(self._errno, os.strerror(self._errno), os.fsdecode(path), None,
                       None if destination is None else os.fsdecode(destination))

    def get_result(self) -> T:
        """Return the value of the call, or raise its OSError."""
        if error := self.get_error():
            raise error
        return self._value


class _Connection:
    """Closes with its last reference, so never during a call of another thread."""

    def __init__(self, configuration_file: PathArgument, timeout_ms: int) -> None:
        error = ctypes.create_string_buffer(4096)
        self._client = library.canopy_open_client(calls.encode_path(configuration_file),
                                                  timeout_ms, error, len(error))
        if not self._client:
            raise ConnectionError(os.fsdecode(error.value))
        weakref.finalize(self, library.canopy_close_client, self._client).atexit = False

    def __deepcopy__(self, memo: dict[int, Any]) -> "_Connection":
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError("cannot pickle a canopy.Client; open one in each process")

    def execute_calls(self, pending_calls: list[Pending[Any]],
                      refused_calls: list[Pending[Any]]) -> None:
        """Add the calls to `refused_calls` if the error is one that executes nothing."""
        requests = b"".join([bytes(pending._request) for pending in pending_calls])
        results = library.canopy_execute_batch(self._client, requests, len(pending_calls))
        if not results:
            if ctypes.get_errno() != errno.ENOMEM:
                refused_calls += pending_calls
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        try:
            responses = library.canopy_get_responses(results)
            for index, pending in enumerate(pending_calls):
                pending._store_response(responses[index])
        finally:
            library.canopy_free_results(results)


class _Search:
    """Ends with its last reference, and keeps its connection open until then."""

    def __init__(self, connection: _Connection, query: native.Query,
                 on_error: ErrorHandler | None, on_progress: ProgressHandler | None) -> None:
        error = ctypes.create_string_buffer(4096)
        self._search = library.canopy_start_search(connection._client, query, error, len(error))
        if not self._search:
            if ctypes.get_errno() == errno.ENOMEM:
                raise MemoryError
            raise ValueError(os.fsdecode(error.value))
        weakref.finalize(self, self._end_search, self._search, connection).atexit = False
        self._on_error, self._on_progress = on_error, on_progress
        self.page = native.SearchPage()

    @staticmethod
    def _end_search(search: int, connection: _Connection) -> None:
        library.canopy_end_search(search)

    def read_entries(self) -> Iterator[FoundEntry]:
        while not self.page.is_finished:
            page = library.canopy_read_search(self._search)
            if not page:
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
            self.page = page.contents
            for entry in self.page.entries[:self.page.entry_count]:
                path = os.fsdecode(entry.path)
                if not entry.error:
                    yield FoundEntry(path, calls.convert_attributes(entry.attributes))
                    continue
                error = OSError(entry.error, os.strerror(entry.error), path)
                if self._on_error is None or entry.error == errno.ETIMEDOUT:
                    raise error
                self._on_error(error)
            if self._on_progress is not None:
                self._on_progress(self.page.examined_count)


def _bind_blocking(make_call: Callable[P, Call[T]]) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(make_call)
    def execute_call(client: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        return client._execute_call(make_call(*arguments, **options))
    return execute_call


def _bind_deferred(
        make_call: Callable[P, Call[T]]) -> Callable[Concatenate["Batch", P], Pending[T]]:
    @functools.wraps(make_call)
    def add_call(batch: "Batch", /, *arguments: P.args, **options: P.kwargs) -> Pending[T]:
        pending = Pending(make_call(*arguments, **options))
        batch._pending_calls.append(pending)
        return pending
    return add_call


class Client:
    """A thread-safe connection with the credentials of the process. Calls raise OSError.

    `configuration_file` defaults to $CANOPY_CONFIG. `timeout`, in seconds, limits connecting and
    each call. After a TimeoutError, a mutation may or may not take effect.
    """

    def __init__(self, configuration_file: PathArgument | None = None, *,
                 timeout: float = 120) -> None:
        configuration_file = configuration_file or os.environ.get("CANOPY_CONFIG")
        if not configuration_file:
            raise ValueError("pass configuration_file, or set CANOPY_CONFIG")
        if not timeout > 0:
            raise ValueError(f"timeout={timeout}, expected a positive number of seconds")
        timeout_ms = int(min(timeout * 1000, _MAX_TIMEOUT_MS))
        self._connection: _Connection | None = _Connection(configuration_file, timeout_ms)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Disconnect once the calls in progress have returned."""
        self._connection = None

    def execute_batch(self, batch: "Batch", *, check: bool = True) -> None:
        """Execute all calls and empty `batch`. With `check`, then raise the first OSError."""
        connection = self._get_connection()
        pending_calls, batch._pending_calls = batch._pending_calls, []
        connection.execute_calls(pending_calls, batch._pending_calls)
        if check:
            for pending in pending_calls:
                pending.get_result()

    def listdir(self, path: PathArgument) -> list[str]:
        """Like `os.listdir`."""
        return self._retry_stale_listing(
            path, lambda handle: [entry.name for page in self._read_pages(path, handle, 0)
                                  for entry in page])

    def scandir(self, path: PathArgument) -> Iterator[DirEntry]:
        """Yield the entries with their attributes, reading one page at a time."""
        def read_first_page(handle: bytes) -> Iterator[DirEntry]:
            pages = self._read_pages(path, handle, WITH_ATTRIBUTES)
            return (entry for page in itertools.chain([next(pages)], pages) for entry in page)

        return self._retry_stale_listing(path, read_first_page)

    def find(self, path: PathArgument, where: Filter = Filter(), *,
             on_error: ErrorHandler | None = None,
             on_progress: ProgressHandler | None = None) -> Iterator[FoundEntry]:
        """Yield the matches among `path` and everything below it, directories before contents.

        Raises the first OSError, or passes each but a TimeoutError to `on_error` and continues.
        `on_progress` receives the number of entries examined so far.
        """
        query = make_query(path, where, native.QUERY_ATTRIBUTES)
        return _Search(self._get_connection(), query, on_error, on_progress).read_entries()

    def delete_matches(self, path: PathArgument, where: Filter, *,
                       on_delete: Callable[[FoundEntry], object] | None = None,
                       on_error: ErrorHandler | None = None,
                       on_progress: ProgressHandler | None = None) -> int:
        """Remove each match of `find` that still matches, and return their number.

        Removes a directory only if it is then empty, and never the directory `path`.
        """
        query = make_query(path, where, native.QUERY_ATTRIBUTES | native.QUERY_DELETE)
        deleted_count = 0
        for entry in _Search(self._get_connection(), query, on_error, on_progress).read_entries():
            deleted_count += 1
            if on_delete is not None:
                on_delete(entry)
        return deleted_count

    def measure_usage(self, path: PathArgument, where: Filter = Filter(), *,
                      by: Grouping | None = None, on_error: ErrorHandler | None = None,
                      on_progress: ProgressHandler | None = None) -> TreeUsage:
        """Sum the matches below `path`, each inode once. The handlers are those of `find`."""
        query = make_query(path, where, native.QUERY_USAGE, by)
        search = _Search(self._get_connection(), query, on_error, on_progress)
        next(search.read_entries(), None)  # It yields no match, so this runs it to its end.
        return convert_usage(search.page)

    def _retry_stale_listing(self, path: PathArgument, read_listing: Callable[[bytes], T]) -> T:
        # By handle, so that all pages come from one directory even if it is renamed.
        previous_handle = None
        while True:
            handle = self._execute_call(calls.make_handle_lookup(path))
            try:
                return read_listing(handle)
            except OSError as error:
                if error.errno != errno.ESTALE or handle == previous_handle:
                    raise
            previous_handle = handle

    def _read_pages(self, path: PathArgument, handle: bytes,
                    flags: int) -> Iterator[list[DirEntry]]:
        cookie = 0
        while True:
            try:
                entries, cookie = self._execute_call(calls.make_readdir(handle, flags, cookie))
            except OSError as error:
                error.filename = os.fsdecode(path)
                raise
            yield entries
            if not cookie:
                return

    def _get_connection(self) -> _Connection:
        if connection := self._connection:
            return connection
        raise ValueError("the client is closed")

    def _execute_call(self, call: Call[T]) -> T:
        pending = Pending(call)
        self._get_connection().execute_calls([pending], [])
        return pending.get_result()

    stat = _bind_blocking(calls.make_stat)
    lstat = _bind_blocking(calls.make_lstat)
    check_access = _bind_blocking(calls.make_access_check)
    readlink = _bind_blocking(calls.make_readlink)
    mkdir = _bind_blocking(calls.make_mkdir)
    create = _bind_blocking(calls.make_create)
    mknod = _bind_blocking(calls.make_mknod)
    symlink = _bind_blocking(calls.make_symlink)
    link = _bind_blocking(calls.make_link)
    unlink = _bind_blocking(calls.make_unlink)
    rmdir = _bind_blocking(calls.make_rmdir)
    rename = _bind_blocking(calls.make_rename)
    chmod = _bind_blocking(calls.make_chmod)
    chown = _bind_blocking(calls.make_chown)
    truncate = _bind_blocking(calls.make_truncate)
    utime = _bind_blocking(calls.make_utime)
    getxattr = _bind_blocking(calls.make_getxattr)
    listxattr = _bind_blocking(calls.make_listxattr)
    setxattr = _bind_blocking(calls.make_setxattr)
    removexattr = _bind_blocking(calls.make_removexattr)


class Batch:
    """Collects calls for `Client.execute_batch`. They execute independently, in any order."""

    def __init__(self) -> None:
        self._pending_calls: list[Pending[Any]] = []

    stat = _bind_deferred(calls.make_stat)
    lstat = _bind_deferred(calls.make_lstat)
    check_access = _bind_deferred(calls.make_access_check)
    readlink = _bind_deferred(calls.make_readlink)
    mkdir = _bind_deferred(calls.make_mkdir)
    create = _bind_deferred(calls.make_create)
    mknod = _bind_deferred(calls.make_mknod)
    symlink = _bind_deferred(calls.make_symlink)
    link = _bind_deferred(calls.make_link)
    unlink = _bind_deferred(calls.make_unlink)
    rmdir = _bind_deferred(calls.make_rmdir)
    rename = _bind_deferred(calls.make_rename)
    chmod = _bind_deferred(calls.make_chmod)
    chown = _bind_deferred(calls.make_chown)
    truncate = _bind_deferred(calls.make_truncate)
    utime = _bind_deferred(calls.make_utime)
    getxattr = _bind_deferred(calls.make_getxattr)
    listxattr = _bind_deferred(calls.make_listxattr)
    setxattr = _bind_deferred(calls.make_setxattr)
    removexattr = _bind_deferred(calls.make_removexattr)
