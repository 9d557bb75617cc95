# The trash commands found nothing below a symlink with a final slash

Found by a model that tested the servers. Release 0.2 has it too.

**Symptom.** With `/project` a symlink to a directory, `trash list /project/` printed nothing and `purge` purged nothing, both with exit code 0. `restore` failed with ENOENT.

**Cause.** `normalize_path` dropped the final `/` or `/.`, and the last component was never followed.

**Fix.** It is followed if the path ends so, except by [`purge`](bug-purge-follows-symlink-of-listed-path.md), which refuses. Without that ending, the path still names the removals of the symlink's own name, as for `rm` and `find`.

**Tests.** `TrashTest.FinalSlashSelectsTargetOfSymlink`.
