# During concurrent truncations, a mapping misses other mounts' writes

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. It is fixed for a single truncation. Release 0.2 recalls no pages at all.

**Symptom.** Without passthrough, a mount truncated a file, and another took over 50 ms to answer the [recall](mount-page-writeback.md). Meanwhile a `pwrite` of the second returned, and the first one's mapping showed the old bytes.
A store then [mixed two records](bug-missed-recall-mixes-records.md).

**Cause.** The kernel suspends a file's write-backs during a truncation, so its mount cannot drop a dirty page, or any page after it. To avoid a cycle of waits, that mount released its tokens after 50 ms, whatever it waited for.

**Fix.** After 50 ms it sets a flag, which is one more OFD lock on `import.lock`. It releases its tokens only if a mount that it waits for has that flag too.

**Cost.** Other mounts' changes of the file now wait for such a truncation, for up to 10 s. After that the mapping is outdated, as after a pause.

**Why it is open.** If two mounts with dirty pages truncate the file together, neither can answer before its own reply. So one must go on without its answer. Before Linux 6.6, that also applies to two `write` calls through `O_RDWR` descriptors.
The mount cannot drop only the clean pages, because the kernel does not tell which are dirty.

**Tests.** `MountPageRecallTest.MappingShowsRemoteWriteDuringSlowTruncation` covers the fix, and `MappingShowsRemoteWriteDuringConcurrentTruncations` expects the failure.
