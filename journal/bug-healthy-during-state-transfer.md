# `status` was `healthy` while a backup lacked its whole replica

Found by a model that tested the control plane.

**Symptom.** A paused backup resumed and needed a state transfer of 25 s. `status` was `healthy`, and `server restart` stopped the only current backup.

**Cause.** A backup counted as caught up for the rest of its process.

**Fix.** A backup reports that it is catching up during a state transfer, which `/health` shows and which postpones handovers. The primary also names each backup that has needed over a second for a commit, until it
is in time again. `status` and `server restart` use both. The backup's own estimate of its lag would not do: after a pause it has only old messages.

**What failed.** At first `server restart` also waited for the lag of the server to be restarted, and so could not restart one with a slow disk. A model that tested the fix found that.

**Rejected.** The primary's list of backups that are ready for a handover: a load that delays a backup by one heartbeat would make `status` alternate.

**Tests.** `RedundancyStatusTest.ReportsRunningBackupThatLacksCommits`, `ReportsStateTransferToBackupThatHasNotRestarted`, `StaysHealthyUnderLoad`.
