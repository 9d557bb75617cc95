# The default memory limit ignored a cgroup of version 1

Found by a model that read the code.

**Symptom.** In such a cgroup the limit was two thirds of the machine's memory, so the kernel would kill the server before it refused a create.

**Cause.** Only the files of version 2 were read.

**Fix.** The server also reads `memory.limit_in_bytes` of its group and of the ancestors. This was tested with copies of those files, not in an enforcing cgroup.

**Test.** `ResourceLimitsTest.ReadsMemoryLimitOfCgroupVersion1`.
