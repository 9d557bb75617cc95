# The C API and the Python package

## Problem

Workflow tools are mostly Python. One blocking call per file waits for one commit each, a few hundred creates per second.

## Choice

The C API has one function that executes an array of requests, instead of one function per operation: a batch crosses the foreign
function interface once, and a new operation adds no symbol. The Python package uses ctypes, which needs no compiler and no build per
Python version. A compiled extension was not tried.

## Measurements

`tests/benchmarks/python_batch_benchmark.py`, three runs, in operations per second. Rough: 3 servers on a shared 32-core machine at a
load average of about 30, lowest priority.

| Batch size | create | stat | unlink |
| --- | --- | --- | --- |
| 1 | 582, 726, 481 | 2,075, 1,929, 1,430 | 632, 688, 557 |
| 100 | 34,089, 22,032, 26,323 | 57,901, 51,480, 52,187 | 34,180, 25,208, 29,531 |
| 10,000 | 74,781, 79,448, 80,844 | 77,285, 76,143, 94,340 | 86,824, 87,094, 87,779 |

At 10,000 a read is no faster than a write, which suggests that the interpreter is the limit. That was not profiled.

## The classes below the libraries

| Class in `src/client` | Use |
| --- | --- |
| `ClientCore` | The protocol, without I/O. The simulator runs it unchanged. |
| `ClientRuntime` | A `ClientCore` with TLS and an event loop on the calling thread, for the command line and the benchmarks. |
| `BlockingClient` | Sequential calls on a `ClientCore`; the base of `admin/` (moves, pins, fsck, backup) and of `tree_walker.h`. |
| `TreeQuery` | A query, on a `BlockingClient` or a `Client`. |
