# A stop that included etcd could record no commits

Found by a model that tested the operator's tools.

**Symptom.** The controllers, etcd and the servers got SIGTERM together. In 2 of 5 attempts, [recent copies of all disks](bug-recent-disk-copies-undetected.md) then served without a later write.

**Cause.** A controller's last write raced with the exit of etcd. The packaged systemd units did not order the two.

**Partial fix.** `canopy-controller.service` is ordered after `canopy-etcd.service`, so systemd stops it first. This was not run under systemd, and orders only one host. The manual says to stop a controller before etcd.

**Fix.** [Two other servers witness each shard's commits](cold-start.md#witnesses-outside-the-shard), without etcd. If their disks are replaced too, it is [the stated limit](bug-recent-disk-copies-undetected.md).

**Tests.** `EtcdStopsFirstTest`. Its case with three servers is that limit, and is expected to fail.
