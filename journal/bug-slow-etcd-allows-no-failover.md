# An etcd that needs over a second for every request allows no failover (open)

Found by reading the code against [its dependencies](dependency-assumptions.md).

**Symptom.** Every read of a controller fails, although etcd answers each after 2 s.

**Cause.** The timeout of a request is a fixed second.

**Options, not built.** A timeout that doubles would also grow during an outage, which is far more common. Its attempts would then hold the controller's threads and
connections for seconds after etcd has returned, and `status` would report a silent controller instead of the cause. A late answer cannot serve a later read, which must not be older than its start.

**Tests.** `EtcdStoreTest.ReadsFromEtcdThatTakesTwoSecondsPerRequest` is expected to fail.
