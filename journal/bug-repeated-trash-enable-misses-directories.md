# A repeated `trash enable` missed renamed directories

Found by a model that tested the operator's tools.

**Symptom.** The command was killed, and repeated while a job renamed directories. It exited with 0, but about a tenth of the later removals were final.

**Cause.** The walk is complete because a directory with the old policy cannot be renamed past it. After an interruption, a directory has the new policy and its subtree the old one.

**Fix.** The command first reads the tree's policies. If they differ, or are already the requested one, it propagates a period that no directory has, usually one second longer, and then the requested one.
A version in the policy would save that pass, but servers of release 0.2 refuse such inodes. Visiting by handle misses renames between directories.
The first pass can itself miss a renamed subtree. That matters only if it then sees one policy, and not the requested period: for a repeated `disable`, or after two different commands were interrupted. `fsck` warns of the result.

**Cost.** One more pass over the directories, and two for a repetition, during which [renames can fail](bug-trash-enable-fails-concurrent-renames.md) as in a first run.

**Test.** `TrashPolicyTest.RepeatedEnableReachesRenamedDirectories`.

**Since 0.4.** `RepeatedEnableReachesRenamedDirectories` was removed in 2d597388, when the trash was [rebuilt on link records](trash-links.md).
