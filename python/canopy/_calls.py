"""For each operation, the request and the decoding of its response."""

import errno
import os
from collections.abc import Callable
from typing import NamedTuple, TypeAlias, TypeVar

from canopy import _library as native
from canopy._library import copy_bytes

T = TypeVar("T")
PathArgument: TypeAlias = str | bytes | os.PathLike[str] | os.PathLike[bytes]
Call: TypeAlias = tuple[native.Request, Callable[[native.Response], T]]

_UNCHANGED_ID = 2**32 - 1


class StatResult(NamedTuple):
    """The fields have the meanings that they have in `os.stat_result`."""

    st_ino: int
    st_mode: int
    st_nlink: int
    st_uid: int
    st_gid: int
    st_size: int
    st_rdev: int
    st_atime_ns: int
    st_mtime_ns: int
    st_ctime_ns: int


class DirEntry(NamedTuple):
    """`stat` is None if the inode was removed during the listing."""

    name: str
    stat: StatResult | None


def encode_path(path: PathArgument) -> bytes:
    encoded = os.fsencode(path)
    if 0 in encoded:
        raise ValueError(f"embedded null byte in {path!r}")
    return encoded


def _make_request(operation: int, path: PathArgument, flags: int = 0,
                  **integers: int) -> native.Request:
    request = native.Request(operation, flags, encode_path(path))
    for field, value in integers.items():
        setattr(request, field, value)
        if getattr(request, field) != value:
            raise OverflowError(f"{field}={value} is out of range")
    return request


def _check_argument(is_valid: bool, path: PathArgument) -> None:
    if not is_valid:
        raise OSError(errno.EINVAL, os.strerror(errno.EINVAL), os.fsdecode(path))


def _make_bytes(value: bytes) -> native.InputBytes:
    return native.InputBytes(value, len(value))


def _get_follow_flag(follow_symlinks: bool) -> int:
    return native.FOLLOW_SYMLINK if follow_symlinks else 0


def convert_attributes(source: native.Attributes) -> StatResult:
    return StatResult(source.inode_number, source.mode, source.link_count, source.uid, source.gid,
                      source.size, source.device, source.atime_ns, source.mtime_ns, source.ctime_ns)


def _decode_stat(response: native.Response) -> StatResult:
    return convert_attributes(response.attributes)


def _decode_page(response: native.Response) -> tuple[list[DirEntry], int]:
    entries = [DirEntry(os.fsdecode(entry.name),
                        convert_attributes(entry.attributes) if entry.has_attributes else None)
               for entry in response.entries[:response.entry_count]]
    return entries, response.next_cookie


def _ignore_response(response: native.Response) -> None:
    pass


def make_handle_lookup(path: PathArgument) -> Call[bytes]:
    request = _make_request(native.STAT, path, native.FOLLOW_SYMLINK | native.SKIP_DIRECTORY_TIMES)
    return request, lambda response: copy_bytes(response.handle)


def make_readdir(handle: bytes, flags: int, cookie: int) -> Call[tuple[list[DirEntry], int]]:
    request = _make_request(native.READDIR, "", flags, cookie=cookie)
    request.base = _make_bytes(handle)
    return request, _decode_page


def make_stat(path: PathArgument, *, follow_symlinks: bool = True) -> Call[StatResult]:
    """Like `os.stat`."""
    return _make_request(native.STAT, path, _get_follow_flag(follow_symlinks)), _decode_stat


def make_lstat(path: PathArgument) -> Call[StatResult]:
    """Like `os.lstat`."""
    return make_stat(path, follow_symlinks=False)


def make_access_check(path: PathArgument, mode: int) -> Call[None]:
    """Like `os.access`, but a refusal is an OSError."""
    return _make_request(native.ACCESS, path, native.FOLLOW_SYMLINK, mode=mode), _ignore_response


def make_readlink(path: PathArgument) -> Call[str]:
    """Like `os.readlink`."""
    request = _make_request(native.READLINK, path)
    return request, lambda response: os.fsdecode(copy_bytes(response.value))


def make_mkdir(path: PathArgument, mode: int = 0o755) -> Call[None]:
    """Like `os.mkdir`, with no umask."""
    return _make_request(native.MKDIR, path, mode=mode), _ignore_response


def make_create(path: PathArgument, mode: int = 0o644, *, exist_ok: bool = False) -> Call[None]:
    """Create an empty regular file, with no umask."""
    flags = 0 if exist_ok else native.EXCLUSIVE
    return _make_request(native.CREATE, path, flags, mode=mode), _ignore_response


def make_mknod(path: PathArgument, mode: int = 0o600, device: int = 0) -> Call[None]:
    """Like `os.mknod`, with no umask."""
    _check_argument(device < 2**32, path)
    return _make_request(native.MKNOD, path, mode=mode, device=device), _ignore_response


def make_symlink(target: PathArgument, path: PathArgument) -> Call[None]:
    """Like `os.symlink`."""
    request = _make_request(native.SYMLINK, path)
    request.value = _make_bytes(encode_path(target))
    return request, _ignore_response


def make_link(source: PathArgument, destination: PathArgument, *,
              follow_symlinks: bool = False) -> Call[None]:
    """Like `os.link`."""
    request = _make_request(native.LINK, source, _get_follow_flag(follow_symlinks))
    request.destination = encode_path(destination)
    return request, _ignore_response


def make_unlink(path: PathArgument) -> Call[None]:
    """Like `os.unlink`."""
    return _make_request(native.UNLINK, path), _ignore_response


def make_rmdir(path: PathArgument) -> Call[None]:
    """Like `os.rmdir`."""
    return _make_request(native.RMDIR, path), _ignore_response


def make_rename(source: PathArgument, destination: PathArgument, *, no_replace: bool = False,
                exchange: bool = False) -> Call[None]:
    """Like `os.rename`, with the flags of renameat2."""
    flags = (native.NO_REPLACE if no_replace else 0) | (native.EXCHANGE if exchange else 0)
    request = _make_request(native.RENAME, source, flags)
    request.destination = encode_path(destination)
    return request, _ignore_response


def make_chmod(path: PathArgument, mode: int) -> Call[None]:
    """Like `os.chmod`."""
    flags = native.SET_MODE | native.FOLLOW_SYMLINK
    return _make_request(native.SETATTR, path, flags, mode=mode), _ignore_response


def make_chown(path: PathArgument, uid: int, gid: int, *,
               follow_symlinks: bool = True) -> Call[None]:
    """Like `os.chown`: an id of -1 is unchanged."""
    flags = native.SET_UID | native.SET_GID | _get_follow_flag(follow_symlinks)
    request = _make_request(native.SETATTR, path, flags,
                            uid=_UNCHANGED_ID if uid == -1 else uid,
                            gid=_UNCHANGED_ID if gid == -1 else gid)
    return request, _ignore_response


def make_truncate(path: PathArgument, length: int) -> Call[None]:
    """Like `os.truncate`."""
    _check_argument(length >= 0, path)
    flags = native.SET_SIZE | native.FOLLOW_SYMLINK
    return _make_request(native.SETATTR, path, flags, size=length), _ignore_response


def make_utime(path: PathArgument, *, ns: tuple[int, int] | None = None,
               follow_symlinks: bool = True) -> Call[None]:
    """Like `os.utime`: `ns` is (atime_ns, mtime_ns), or None for the current time."""
    flags = _get_follow_flag(follow_symlinks)
    if ns is None:
        flags |= native.SET_ATIME_NOW | native.SET_MTIME_NOW
        return _make_request(native.SETATTR, path, flags), _ignore_response
    flags |= native.SET_ATIME | native.SET_MTIME
    request = _make_request(native.SETATTR, path, flags, atime_ns=ns[0], mtime_ns=ns[1])
    return request, _ignore_response


def make_getxattr(path: PathArgument, attribute: str | bytes, *,
                  follow_symlinks: bool = True) -> Call[bytes]:
    """Like `os.getxattr`."""
    request = _make_request(native.GET_XATTR, path, _get_follow_flag(follow_symlinks))
    request.name = encode_path(attribute)
    return request, lambda response: copy_bytes(response.value)


def make_listxattr(path: PathArgument, *, follow_symlinks: bool = True) -> Call[list[str]]:
    """Like `os.listxattr`."""
    request = _make_request(native.LIST_XATTR, path, _get_follow_flag(follow_symlinks))
    return request, lambda response: os.fsdecode(copy_bytes(response.value)).split("\0")[:-1]


def make_setxattr(path: PathArgument, attribute: str | bytes, value: bytes | bytearray | memoryview,
                  flags: int = 0, *, follow_symlinks: bool = True) -> Call[None]:
    """Like `os.setxattr`."""
    _check_argument(not flags & ~(os.XATTR_CREATE | os.XATTR_REPLACE), path)
    request = _make_request(native.SET_XATTR, path, _get_follow_flag(follow_symlinks))
    request.flags |= native.EXCLUSIVE if flags & os.XATTR_CREATE else 0
    request.flags |= native.MUST_EXIST if flags & os.XATTR_REPLACE else 0
    request.name = encode_path(attribute)
    request.value = _make_bytes(value if isinstance(value, bytes) else memoryview(value).tobytes())
    return request, _ignore_response


def make_removexattr(path: PathArgument, attribute: str | bytes, *,
                     follow_symlinks: bool = True) -> Call[None]:
    """Like `os.removexattr`."""
    request = _make_request(native.REMOVE_XATTR, path, _get_follow_flag(follow_symlinks))
    request.name = encode_path(attribute)
    return request, _ignore_response
