# A tiny limit of held input starves a listing (open)

Found by `canopy_simulator --features --recovery --several-shards --seed 6600`, at the commit that added snapshots to `--features`.

**Symptom.** After all faults had ended and all snapshots were deleted, one `readdir` with attributes did not return within 60 s.

**Evidence.** The seed sets `max_pending_bytes` to 500 instead of 64 MiB, and the retransmission interval to 300 ms. The listing's server refused 1,578 inputs in that minute, and each gather needed about five retransmissions and 3 to 6 s.

**Probable cause.** The probe replies of all shards arrive together during a detached turn, and `ShardHost::handle_input` drops those beyond the limit. A retransmission probes the answered shards again, so their replies compete with the missing ones.
No experiment has confirmed this, and it was not seen with the default limit.

**Possible fix.** Retransmit probes only for the missing segments.
