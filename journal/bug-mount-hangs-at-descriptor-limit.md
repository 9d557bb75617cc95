# A mount hung at its descriptor limit

Found by a model that checked reports about other file systems. The servers restarted while a mount had used up its descriptors. It then hung, even after all its users had exited.

**Cause.** Objects took the descriptors of the closed connections. A close freed its object only after a call to the cluster, which needed a connection.

**Fix.** An open file never keeps one of the highest eighth of the descriptor numbers; its `open` fails with ENFILE instead.

**Cost.** A mount holds an eighth fewer files under the same `RLIMIT_NOFILE`.

**Test.** `MountTest.ReconnectsAtDescriptorLimit`.
