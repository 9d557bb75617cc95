# Workloads whose answers do not depend on timing

## Problem

An open-loop replay keeps only each client's own order. Under a stall, one client can be seconds behind
another, so an expected result that relies on the schedule across clients reports a false error.

## Decision

A workload is made of tasks. One client runs a task in order, on setup entries that nobody changes and
on names that only this task uses. Every interleaving then gives the same results and the same final
tree. The unit tests run each kind against the kernel's file system in the scheduled order, and with the
clients one after another in both directions.

Each arrival of a Poisson process takes the next step of a random client. The alternative, starting
whole tasks with a short think time between steps, was rejected without building it: a think time below
the commit latency makes a task queue behind itself, which would count as the cluster's latency.

A dry run of a burst counts the steps that contain the requested number of creates, so the burst's rate
is exact whatever its mix of calls.

## What stays undetermined

In `ancestor-rename`, a writer addresses the ancestor by the name that it is scheduled to have. If the
writer or the rename is late, the call returns ENOENT, so that workload has no `final.tsv` and relies on
the linearizability checker. The ENOENT count is itself a measure: in one run on an overloaded machine
(load average 70, longest write 1.4 s), 56,000 of 82,000 burst calls failed that way. Read its
latencies together with that count.
