# A purge discarded removals that it could not list

Found by a model that tested the policies.

**Symptom.** The owner of `/project` purged another user's removed directory of mode 0700. The command reported EACCES, but the files in it were unreachable afterwards.

**Cause.** A failed listing looked like an empty one.

**Fix.** A failed listing keeps the directory, like an [unselected entry](bug-purge-within-loses-older-removals.md). The servers do not repeat that check: a client key may name any uid but 0, so it would stop no hostile client.

**Test.** `TrashTest.PurgeKeepsDirectoryThatItCannotList`.
