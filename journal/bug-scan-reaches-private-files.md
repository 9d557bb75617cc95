# A client key's cleanup scan reached files below a directory of root (open)

Found by a model that compared the manual with the code.

**Symptom.** With the handles of the scan by which mounts clean up, a client key could read the attributes of a file that was being written below a directory that only root may search, and settle its size.

**Cause.** The scan checks no permission. A client key can act as any other user, so only root's directories should stop it.

**Fix.** Each use of such a handle now needs a name of the file whose ancestors some user other than root may search. Below other directories, only a mount with an administrator key settles a crashed writer's file,
as already for a file that only root may write.

| Rejected | Why |
| --- | --- |
| A role for mounts in the certificate | Every issued client key may mount, and so would keep the scan. |
| Requiring a session, or the data directory's id | Any client key can open a session, and the id is in the cluster map. |
| Checking each file in the scan | A page has up to 1,024 files, whose ancestors lie on any shards. |

**What remains.** A removed file has no directory to check, and a site whose mounts all have client keys must be able to reclaim it. So its attributes stay readable. The scan also still lists inode numbers, hashes of paths and session ids.

**Cost.** One more hash for a client key's request on a file's handle, and a walk to the root for each call of the cleanup.

**Test.** `HandleTagTest.ScanOfAClientKeyReachesNoFileBelowADirectoryOfRoot`, whose last expectation is expected to fail.
