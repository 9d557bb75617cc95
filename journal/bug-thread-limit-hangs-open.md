# Near a thread limit, opening a client never returned

Found by a model that tested the clients.

**Symptom.** With host names in the configuration and only two to four threads left under `RLIMIT_NPROC`, `pids.max` or `RLIMIT_AS`, opening a client hung despite its timeout.

**Cause.** If a later thread cannot start, the constructor of Asio 1.22's `thread_pool` joins the earlier ones without stopping them. After a failure of the first thread, the name also stayed marked as being looked up.

**Fix.** `ThreadPool` stops its threads and throws, which fails that connection attempt with the cause. The next attempt tries again. The resolver, the servers' handshakes and the etcd client use it; pools of one thread cannot hang.

**Test.** `NameResolverTest.FailsAtTheThreadLimitAndRecovers`.
