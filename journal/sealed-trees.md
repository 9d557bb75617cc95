# Sealed trees: caching in mounts without making writers wait

## Problem

A mount of 0.1 cached nothing. `import pandas, scipy.stats` sent 9,121 requests every time and took 6 times as long as on ext4. From 20,000 hosts
that is 182 million requests, or over seven minutes of the whole cluster.

## Design

A tree that cannot change needs no invalidation, so its owner declares it read-only, and only `unseal` ever waits for a mount. Each inode has a mark,
in a record that every change reads anyway. A mount caches a tree while its session is a recorded holder, and gives the kernel timeouts of 2 s. The kernel
starts a timeout when the caller processes the reply, so the mount releases a tree only after it has seen each caller do that, and 2 s more have passed.
