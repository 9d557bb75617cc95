# A `chmod` without effect could keep the ctime

Found by a model that compared the manual with POSIX.

**Symptom.** A `chmod` or `chown` that changed nothing kept the ctime of a new file for 10 ms, although another mount could have read that ctime.

**Cause.** It was deliberate, and saved `tar` and `rsync` a commit. The mount knew only which ctimes it had returned itself.

**Fix.** The optimization is deleted. Servers ignore the offer of an earlier mount.

**Cost.** One commit for each such call.

**Test.** `SettlementTest.ChmodWithoutEffectRaisesTheCtime`.
