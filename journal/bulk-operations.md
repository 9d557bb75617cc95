# Listings, tree walks and commands with many paths

Timing every operation (`operation_benchmark`) showed no single operation that depends on the size of its
directory. The gaps were in the bulk operations. One run each, in ms, for N = 500,000 on 8 servers, before and
after commit f9a7304:

| Operation | Library before | after | Command before | after |
| --- | --- | --- | --- | --- |
| create of N/1000 paths at once | 3.85 | 5.06 | 717 | 34 |
| stat of N/1000 paths at once | 2.50 | 3.31 | 311 | 40 |
| rm of N/1000 paths at once | 5.91 | 4.06 | 715 | 38 |
| list N entries | 781 | 375 | 1,446 | 554 |
| list N entries with attributes | 1,052 | 599 | 2,767 | 1,285 |
| list N entries as JSON |  |  | 5,325 | 1,486 |
| find, N entries of one directory |  |  | 564 | 297 |
| find, N/5 files, 10 per directory |  |  | 330 | 302 |
| rm -r, N/5 files, 10 per directory |  |  | 1,134 | 1,103 |
| rm -r, N entries of one directory |  |  | 4,352 | 3,178 |

## Many paths

A command ran its paths one by one, 120 to 190 times slower than a batch. Running all at once would break
`mkdir /a /a/b`, so only consecutive paths with distinct names in one directory run concurrently.

## Pages

A page names the cookie of the next, so a listing took one round trip per 1,024 entries. A cookie is a hash, and
the density so far predicts the following ones. The reader requests up to 32 intervals of an expected 928 entries,
drops each page's overlap with the next interval, and completes the rare short page. It reads about 10% too much.

Considered: 32 fixed parts of the hash space, each read serially. That reads nothing twice, but cannot deliver in
cookie order without buffering the directory a second time.

## `ls`

It sorted whole `DirectoryEntry` objects by their heap-allocated names, and built one JSON document. It now keeps
encoded pages, sorts 24-byte keys by eight name bytes at a time, and prints entry by entry. This was not measured
apart from the concurrent pages.

## What remains

- `canopy --version` takes 19 of a command's 30 ms. Its profile is 30% dynamic loader and 54% kernel, for 26 shared
  libraries. Static linking or a separate small program was not tried.
- The library lists 1.5 million entries/s, and `find` 2.4 million. The difference is probably the first touch of
  the result vector, whose element type is part of the API.
- `rm -r` removes 200,000 files/s, which is its 1,024 outstanding requests divided by 5 ms.
