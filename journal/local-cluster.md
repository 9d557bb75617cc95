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
cluster holds nothing, so `up` moves it to a new block if a port has been taken.

## etcd

With `--config-file`, which shields etcd from `ETCD_*` variables, the JSON gateway is off by default, unlike with flags.
The resulting 404 was hidden at first because only the first error of an outage was logged; now each change of cause is.

## Result

On a loaded 32-vCPU machine (rough guidance, one run each), `up` took 0.4 s for 4 servers and 0.9 s for 64, new or
resumed, and `down` took 0.15 s for 64.

## An unfixed port conflict

`ClientLibraryTest.RunsEveryOperationDuringMovesAndFsck` failed once in its setup, because etcd could not bind a port of its new reservation. The probable cause, from reading the code, is another
cluster that resumed: it checks only for listeners, so it can reuse a port that was reserved while it was stopped. This was not reproduced.
