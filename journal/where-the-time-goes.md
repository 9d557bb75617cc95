# Where the time of a burst goes

## Question

At full size (64 servers, 20,000 clients, 400,000 operations/s), how far is release 0.3 from the least time that the machines allow, and are the machines busy,
waiting, or held up by a few of them? One machine cannot answer that: its clients and servers share the cores, and it has no network.
The same series compares `relay_reads = false` and a longer sync interval with the defaults, since both trade packets for hops.
