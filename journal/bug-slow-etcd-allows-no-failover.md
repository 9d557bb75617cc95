# An etcd that needs over a second for every request allowed no failover

Found by a model that read the code against [its dependencies](dependency-assumptions.md).

**Symptom.** Behind a proxy that delayed each answer of etcd by 2 s, a killed primary was not replaced in 60 s.

**Cause.** The timeout of a request was a fixed second.

**Fix.** The timeout is twice the latency of the last answer, between 1 and 5 s. After a failed request, one attempt per endpoint may outlast its request by up to 5 s, and its late answer
raises the timeout. An outage gives no answer, so it raises nothing; a timeout that doubles after each failure would have delayed the recovery from every outage.
A controller answers a status call that has waited for etcd for 1.5 s, and names that cause. The failover behind that proxy now takes 5 s.
A model that tested this fix found that `canopy status` took that answer for a blocked controller, and said that no failover was possible. It now calls the controller delayed.

**Cost.** A controller that is stopped while etcd is silent exits up to 5 s later. An etcd that needs over 5 s counts as down.

**Tests.** `EtcdStoreTest.ReadsFromEtcdThatTakesTwoSecondsPerRequest` and `SlowEtcdTest`. The former had stopped etcd again before it could answer at all; it now leaves it a second between two stops.
It requires that the third read succeeds. The second one, whose late answer raised the timeout, failed.

**Second fix (0.4).** The adaptive timeout is deleted: every request may take 5 s. The repetitions at other endpoints already end the wait after an election, and a single endpoint now gets one per second.
All three reads of the test succeed.
At first `canopy status` then called a stopped etcd slow for 5 s, which `ControlPlaneTest` caught. It counts as down after a second of silence, unless its last answer took that long too.
