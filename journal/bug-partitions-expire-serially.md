# After all mounts crashed, the session partitions expired one after another

Found by seed 17 of `RandomPartitionTest`, after an unrelated change of timing.

**Symptom.** The objects of removed files stayed for one session timeout per partition with a crashed session.

**Cause.** A partition's clock advances only while it is used. `Reclaimer::inspect_partitions` stopped at the first partition that took precedence, even if all its sessions had crashed.

**Fix.** It stops only at a partition in which it has seen a renewal.

**Tests.** That seed.
