# `quota list` printed `?` for a directory that release 0.1 had renamed

Found by a model that followed other models' leads.

**Symptom.** `quota list` and `get` showed a path such as `/a/?/project`.

**Cause.** The server builds the path from the inodes of the ancestors, and 0.1 stored no name in a renamed one.

**Fix.** The command looks such a name up in a listing of the parent. It keeps `?` if the caller may not list that.

**Test.** `QuotaMonitorTest.ListNamesDirectoryThatRelease01Renamed`.
