# Commands used the cluster map of a partitioned server

Found by a model that tested the core.

**Symptom.** One server was cut off from the cluster, but not from clients, and another was added. `client evict` skipped the new shard and reported success, so the client kept writing.
`subtree list` omitted ranges, moves to that shard failed, and `backup create` and `fsck` hung.

**Cause.** A process accepted its first map, and asked a second source only after a stall. `call_all_shards` counted the shards once. Only configured servers were sources.

**Fix.** `BlockingClient::wait_for_cluster_map`, through which every administrative task reads the map, first asks all servers and controllers for their map's version.
It waits for a majority of the servers, and then for the highest version. Any status with a higher version adds its sender as a source. `call_all_shards` also calls shards that are added meanwhile.
The servers in the map are sources too, so a client without a controller outlives its configured servers.

**Cost.** An administrative command connects to all servers and controllers, and takes one more round trip, or up to 1 s more while half of the servers are silent. It then uses the newest map among the answers.

**Tests.** `StaleMapTest`.
