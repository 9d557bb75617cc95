# Indirect probes: no controller calls a server down alone

## Problem

A model that followed the operations guide put a server, a controller and an etcd member on each of three machines, and dropped the packets between two of them.
Renames between their shards waited until the repair. The active controller heard nothing from one server and marked it as down, and `LinkMonitor` drops the relay to a server that is down.
With more servers, that controller replaced the server after 30 s, another one that heard it started its return, and the first cancelled that, without end.

[The relays](broken-links.md) had only been tested with controllers on other machines, and the random simulation broke no lasting link of a controller.

## Options (reasoned, not measured)

| Option | Why not, or why |
| --- | --- |
| Keep the relay to a server that is down | Clients and the balancer also act on the mark, and the member changes still alternate. |
| Require the reports of its replicas' peers to agree | A replaced server has no replicas, so the loop remains. The controllers' views still differ for every other decision. |
| A majority vote of the controllers in etcd | One controller must be able to work alone. |
| **Fetch the missing report through other servers,** like the indirect probe of SWIM | Chosen. After one broken link all controllers have the same reports, so every rule of the planner stays as it is. |

## Design

A reset, or 1 s without a report, starts a probe. Every 500 ms the controller asks three witnesses, which ask the server. The server answers each, and sends its further
reports through the last one, so a failover that needs its suspicion is not delayed. Reports have sequence numbers, because they now take several paths.

A witness that gets a reset or no answer in 250 ms says so. The server is down once its report has expired and *all* witnesses have said so. A timeout in the controller would not do:
an isolated controller would mark every server as down. One witness would not do either, because it can share the controller's machine or rack.
A killed server is still marked within a few round trips, and a silent one after 2 s.

With several faults the views can still differ. A server that reports the map in which it is down is marked as up by any controller. A controller that sees this without hearing
the server abstains for the replacement delay, which bounds the alternation at one round per 30 s.

A healthy cluster sends no additional message. A failed server costs each controller six requests and answers per second, until it is drained.

## What failed

- The last server that stops has no witness, so it stays up in the map. `canopy_server_up` would have stayed 1 in a total outage, and is now 0 while the controller hears no server.
- Scripted tests hid a server's reports by blocking its link to the controller, and the witnesses now delivered them. They discard the reports on both paths instead.
  Two of them had also depended on the random loss of packets in flight at a kill.
- The changed timing exposed [a slow cleanup of crashed sessions](bug-partitions-expire-serially.md).

## Tests

`ControllerLinkTest`. Two in five random simulations with a lasting broken link between servers also break it for the controllers on those machines, and check that no server is marked as down.
