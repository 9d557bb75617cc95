"""The arguments and the results of the tree queries. See docs/queries.md."""

import dataclasses
import datetime
import os
import stat
from collections.abc import Callable
from typing import Literal, NamedTuple, TypeAlias

from canopy import _library as native
from canopy._calls import PathArgument, StatResult, encode_path

Grouping: TypeAlias = Literal["user", "group", "age", "directory"]
ErrorHandler: TypeAlias = Callable[[OSError], object]
ProgressHandler: TypeAlias = Callable[[int], object]

_GROUPINGS = (None, "user", "group", "age", "directory")
_FILE_TYPES = {"f": stat.S_IFREG, "d": stat.S_IFDIR, "l": stat.S_IFLNK, "p": stat.S_IFIFO,
               "s": stat.S_IFSOCK, "c": stat.S_IFCHR, "b": stat.S_IFBLK}
_EPOCH = datetime.datetime.fromtimestamp(0, datetime.timezone.utc)


@dataclasses.dataclass(frozen=True, kw_only=True)
class Filter:
    """An entry matches if it meets every condition that is set."""

    uid: int | None = None
    gid: int | None = None
    types: str | None = None  # Letters of "fdlpscb", as in find -type.
    name: str | bytes | None = None  # A glob for the last component.
    larger_than: int | None = None  # Bytes.
    older_than: datetime.timedelta | None = None  # The age of the mtime, by the cluster's clock.
    changed_since: datetime.datetime | None = None  # The lowest ctime. A naive time is local.


class FoundEntry(NamedTuple):
    path: str
    stat: StatResult


class UsageRow(NamedTuple):
    """`file_count` includes the directories. `byte_count` sums the sizes of the regular files."""

    file_count: int
    directory_count: int
    byte_count: int


class TreeUsage(NamedTuple):
    """A key of `rows` is a uid, a gid, the lower bound of the age in seconds, or a path."""

    total: UsageRow
    rows: dict[int | str, UsageRow]


def _convert_to_nanoseconds(duration: datetime.timedelta | None) -> int | None:
    return None if duration is None else duration // datetime.timedelta(microseconds=1) * 1000


def _make_type_mask(types: str | None) -> int:
    if types is not None and (not types or not set(types) <= _FILE_TYPES.keys()):
        raise ValueError(f"types={types!r}, expected letters of {''.join(_FILE_TYPES)}")
    return sum(1 << (_FILE_TYPES[letter] >> 12) for letter in set(types or ""))


def make_query(path: PathArgument, entry_filter: Filter, flags: int,
               grouping: Grouping | None = None) -> native.Query:
    if grouping not in _GROUPINGS:
        raise ValueError(f"by={grouping!r}, expected one of {_GROUPINGS}")
    if entry_filter.name is not None and not entry_filter.name:
        raise ValueError("name is empty, expected a glob")
    query = native.Query(path=encode_path(path), name_glob=encode_path(entry_filter.name or b""),
                         flags=flags, grouping=_GROUPINGS.index(grouping),
                         type_mask=_make_type_mask(entry_filter.types))
    since = entry_filter.changed_since
    for field, flag, value in [
        ("uid", native.QUERY_UID, entry_filter.uid),
        ("gid", native.QUERY_GID, entry_filter.gid),
        ("larger_than_bytes", native.QUERY_LARGER_THAN, entry_filter.larger_than),
        ("older_than_ns", native.QUERY_OLDER_THAN,
         _convert_to_nanoseconds(entry_filter.older_than)),
        ("changed_since_ns", native.QUERY_CHANGED_SINCE,
         _convert_to_nanoseconds(None if since is None else since.astimezone() - _EPOCH)),
    ]:
        if value is not None:
            query.flags |= flag
            setattr(query, field, value)
            if getattr(query, field) != value:
                raise OverflowError(f"{field}={value} is out of range")
    return query


def convert_usage(page: native.SearchPage) -> TreeUsage:
    def convert_row(row: native.UsageRow) -> UsageRow:
        return UsageRow(row.file_count, row.directory_count, row.byte_count)

    return TreeUsage(convert_row(page.total), {os.fsdecode(row.path) or row.key: convert_row(row)
                                               for row in page.rows[:page.row_count]})
