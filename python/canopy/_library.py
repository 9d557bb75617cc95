"""The declarations of canopy/canopy.h."""

import ctypes
from ctypes import POINTER, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p

(STAT, ACCESS, READLINK, READDIR, GET_XATTR, LIST_XATTR, MKDIR, CREATE, MKNOD, SYMLINK, LINK,
 UNLINK, RMDIR, RENAME, SETATTR, SET_XATTR, REMOVE_XATTR) = range(17)

(FOLLOW_SYMLINK, EXCLUSIVE, MUST_EXIST, NO_REPLACE, EXCHANGE, WITH_ATTRIBUTES,
 SKIP_DIRECTORY_TIMES, SET_MODE, SET_UID, SET_GID, SET_SIZE, SET_ATIME, SET_MTIME, SET_ATIME_NOW,
 SET_MTIME_NOW) = (1 << bit for bit in range(15))

(QUERY_UID, QUERY_GID, QUERY_LARGER_THAN, QUERY_OLDER_THAN, QUERY_CHANGED_SINCE, QUERY_ATTRIBUTES,
 QUERY_DELETE, QUERY_USAGE) = (1 << bit for bit in range(8))


class InputBytes(ctypes.Structure):
    _fields_ = [("data", c_char_p), ("size", c_size_t)]


class OutputBytes(ctypes.Structure):
    _fields_ = [("data", c_void_p), ("size", c_size_t)]


def copy_bytes(source: OutputBytes) -> bytes:
    return ctypes.string_at(source.data, source.size)


class Request(ctypes.Structure):
    _fields_ = [
        ("operation", c_uint32), ("flags", c_uint32),
        ("path", c_char_p), ("destination", c_char_p), ("name", c_char_p),
        ("value", InputBytes), ("base", InputBytes), ("destination_base", InputBytes),
        ("mode", c_uint32), ("uid", c_uint32), ("gid", c_uint32), ("limit", c_uint32),
        ("size", c_uint64), ("device", c_uint64), ("atime_ns", c_int64), ("mtime_ns", c_int64),
        ("cookie", c_uint64),
    ]


class Attributes(ctypes.Structure):
    _fields_ = [
        ("inode_number", c_uint64),
        ("mode", c_uint32), ("link_count", c_uint32), ("uid", c_uint32), ("gid", c_uint32),
        ("size", c_uint64), ("device", c_uint64),
        ("atime_ns", c_int64), ("mtime_ns", c_int64), ("ctime_ns", c_int64),
    ]


class Entry(ctypes.Structure):
    _fields_ = [
        ("name", c_char_p), ("handle", OutputBytes),
        ("attributes", Attributes), ("has_attributes", c_bool),
    ]


class Response(ctypes.Structure):
    _fields_ = [
        ("error", c_int), ("created", c_bool), ("attributes", Attributes),
        ("handle", OutputBytes), ("value", OutputBytes),
        ("entries", POINTER(Entry)), ("entry_count", c_size_t), ("next_cookie", c_uint64),
    ]


class Query(ctypes.Structure):
    _fields_ = [
        ("path", c_char_p), ("name_glob", c_char_p),
        ("flags", c_uint32), ("grouping", c_uint32), ("type_mask", c_uint32),
        ("uid", c_uint32), ("gid", c_uint32), ("larger_than_bytes", c_uint64),
        ("older_than_ns", c_int64), ("changed_since_ns", c_int64),
    ]


class FoundEntry(ctypes.Structure):
    _fields_ = [("path", c_char_p), ("error", c_int), ("attributes", Attributes)]


class UsageRow(ctypes.Structure):
    _fields_ = [
        ("key", c_uint64), ("path", c_char_p),
        ("file_count", c_uint64), ("directory_count", c_uint64), ("byte_count", c_uint64),
    ]


class SearchPage(ctypes.Structure):
    _fields_ = [
        ("entries", POINTER(FoundEntry)), ("entry_count", c_size_t), ("examined_count", c_uint64),
        ("is_finished", c_bool),
        ("total", UsageRow), ("rows", POINTER(UsageRow)), ("row_count", c_size_t),
    ]


library = ctypes.CDLL("libcanopy.so.0.2", use_errno=True)
library.canopy_open_client.argtypes = [c_char_p, c_uint32, c_char_p, c_size_t]
library.canopy_open_client.restype = c_void_p
library.canopy_close_client.argtypes = [c_void_p]
library.canopy_close_client.restype = None
library.canopy_execute_batch.argtypes = [c_void_p, c_char_p, c_size_t]
library.canopy_execute_batch.restype = c_void_p
library.canopy_get_responses.argtypes = [c_void_p]
library.canopy_get_responses.restype = POINTER(Response)
library.canopy_free_results.argtypes = [c_void_p]
library.canopy_free_results.restype = None
library.canopy_start_search.argtypes = [c_void_p, POINTER(Query), c_char_p, c_size_t]
library.canopy_start_search.restype = c_void_p
library.canopy_read_search.argtypes = [c_void_p]
library.canopy_read_search.restype = POINTER(SearchPage)
library.canopy_end_search.argtypes = [c_void_p]
library.canopy_end_search.restype = None
