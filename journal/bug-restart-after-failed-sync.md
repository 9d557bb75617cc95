# A restart after a failed sync acknowledged an entry that was not on the disk

Suspected by a model that read the code, and reproduced by the one that fixed it.

**Symptom.** With one server down, a log write of a backup failed on a loop device. The backup exited, restarted without a reboot, and acknowledged
the entry. After a remount its log had a gap and was quarantined, so the loss of one other disk kept the shard down (2 of 2 runs). This needs buffered
writes: a preloaded `fcntl` refused `O_DIRECT`. With direct I/O, also on encrypted ext4, nothing was lost.

**Cause.** After a failed writeback ext4 keeps the pages, clean and readable, and reports the error once. The sync at start-up succeeded, and recovery
read the frame from the page cache.

**Fix.** `FileDisk` evicts each file from the page cache after that sync.

**Cost.** A restart reads all files from the device.

**Tests.** `DeviceErrorTest.RestartReadsNoPageOfFailedSync`, which needs root and a loop device.
