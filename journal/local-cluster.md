# Processes and ports of a local cluster

Fault tests kill a process and restart it at once, with many clusters running concurrently. The options below were
reasoned about; only the chosen ones were built.

## Which process is ours?

| option | problem |
| --- | --- |
| `pid` file and `kill(pid, 0)` | A reused pid gets the signal, and a zombie counts as running. |
| pid, start time and boot id | `down` on a copy of the directory stops the original. |
| record lock, inherited across `exec` | Chosen. `F_GETLK` names the holder, and it works for etcd unchanged. |

A process that has received SIGKILL holds its lock until the kernel has freed its memory, so an immediate
`cluster start` would find it running. The pending signal is visible in `/proc`, and the command then waits on a pidfd.

## Ports

Binding port 0 yields an ephemeral port, which any outgoing connection can take while its server restarts. A cluster
instead gets one random block outside the ephemeral range, and keeps it bound until its processes listen. A stopped
cluster holds no socket, so `up` moves it to a new block if a port has been taken.

## etcd

With `--config-file`, which shields etcd from `ETCD_*` variables, the JSON gateway is off by default, unlike with flags.
The resulting 404 was hidden at first because only the first error of an outage was logged; now each change of cause is.

## Result

On a loaded 32-vCPU machine (rough guidance, one run each), `up` took 0.4 s for 4 servers and 0.9 s for 64, new or
resumed, and `down` took 0.15 s for 64.

## The ports of a stopped cluster

`ClientLibraryTest.RunsEveryOperationDuringMovesAndFsck` failed once in its setup, because etcd could not bind a port of
its new reservation. That failure was not reproduced, but the code allowed three conflicts between concurrent tests:

- A resuming cluster checked only for listeners, so it reused ports that another `up` had bound but not yet listened on.
- A new cluster could take ports of a stopped one. `cluster start` then failed, and `up` moved away from the addresses that
  a running client or mount still used.
- A reservation of one or two ports fitted into the gap of a killed server.

| option | problem |
| --- | --- |
| Bind the old ports on resume | Without `SO_REUSEADDR` the cluster's own connections in `TIME_WAIT` prevent it; with it, reservations do not. |
| A lock socket per port, or sockets that the daemons inherit | A stopped cluster has no process to hold them. |
| A network namespace per test | Needs privileges, and does nothing for users. |
| A random address in 127.0.0.0/8 per cluster | Changes etcd's certificates, the documented addresses and the packet filters of tests. |
| A file per user that assigns each range to a directory | Chosen. It covers all three conflicts, also for tests in shell and Python. Clusters of different users still rely on the bound sockets. |

An assignment lasts while its directory exists, so nothing has to release it.

## Scheduling in 0.4

With eight or more CPUs, these processes and those of `canopy bench` avoid a CPU that handles most of the disk's interrupts.
With more servers than CPUs, the cluster runs under `SCHED_BATCH`, so that its servers do not preempt each other.
