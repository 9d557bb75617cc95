# Deciding inconclusive histories

## Problem

The linearizability search reached its work limit for the simulator seeds 119008, 120038, 143889, 152567 and 163471 of release 0.2 (c78da57). Each could have hidden a wrong answer.

## Method

A temporary build of c78da57 recorded each execution in `Shard::execute_operation`: the request id, the response, and its position among the clients' events. That does not change the run.
Before the unchanged checker ran, each history was made stricter in three ways:

- The interval of a successful mutation shrank to the instant of its last execution.
- A call with an unknown outcome could take effect only after its last execution, and was removed if that had failed or never happened.
- For 120038 only, a `mkdir` with an unknown outcome got the response of its last execution.

Each step only excludes orders, so an order that explains the stricter history also explains the original. The reverse does not hold: a failover can discard an execution.

## Result

| Seed | Calls | With an unknown outcome | Verdict |
| --- | --- | --- | --- |
| 119008 | 3,608 | 85 | Linearizable |
| 120038 | 3,079 | 55 | Linearizable |
| 143889 | 4,800 | 21 | Linearizable |
| 152567 | 4,356 | 115 | Linearizable |
| 163471 | 4,239 | 35 | Linearizable |

The hook is not in the product, because it would copy every request and response. An inconclusive search still fails its seed.
