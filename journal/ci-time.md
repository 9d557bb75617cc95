# The time of continuous integration

## Problem

`.ci/run` took 1,334 s on 32 cores with a cold compiler cache; the goal is 20 minutes. In a run of 1,250 s, CTest took
119 s (release), 332 s (asan) and 338 s (tsan). The rest was three builds and clang-tidy, one after another.

## Findings

- **Slow tests started last.** A new build directory has no durations, so CTest starts tests in the order of their
  definition. One test of the checker takes 174 s under asan, and ran alone at the end.
- **Mount tests waited for the test of the operations guide.** Up to ten tests of 1 to 15 s took longer by the duration
  of that test (31 to 48 s). It creates a mount namespace, which keeps a copy of every existing FUSE mount.
- **Each command file compiled CLI11 again.** 25 files in `src/cli` include it. One of them took 38 s under asan.

## Options

The CTest times come from a model of its scheduler, fed with the logged durations. For the old order the model is within 1 s
of the three measured times.

| Option | Result | Adopted |
| --- | --- | --- |
| `COST` on the slowest test only | CTest: 119, 199 and 256 s | No |
| `COST` on six groups of slow tests, and the operations guide first | CTest: 118, 180 and 218 s. In a run with the guide, no rename test of the mount took over 5 s. | Yes |
| Release build and linters concurrently with the sanitizer builds | Fills the idle cores during configuration, links and the last files of each stage. Not measured separately. | Yes |
| Unity build of `src/cli` under sanitizers | Its 40 files take 255 s of CPU time under asan, and at most 800 MiB per unit. | Yes |
| No single-threaded simulations and fuzz targets under tsan | An interposed `pthread_create` saw threads in one of about 90 scripted suites. 73 of 96 files are omitted. | Yes |
| The mount's suites only under tsan, and `HeatPolicyTest` only under asan | They take 2,254 s of the 9,369 s of tests under asan, and 814 of 6,662 s under tsan. The mount has many threads, and tsan also detects a use after free. | Only the second: tsan finds no buffer overflow, leak or undefined behavior in `src/fuse` |
| Unity build of every target | Names in anonymous namespaces would have to be unique per target. | No |
| Precompiled headers | 20% less compile time on 19 files under asan, before the cost of a header per target. ccache needs relaxed checks for them. | No |
| Huge pages for the compiler's heap | No gain on 11 files. | No |
| Disabling the slowest clang-tidy check | It takes 11% of the checks' time. clang-tidy costs more than the asan build: 273 s against 193 s on 19 files. | No |
| Builds or linters beside the tests | Tests of real clusters have timeouts. | No |
