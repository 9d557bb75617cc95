# Handle tags

**Problem.** A handle was an inode number and a key, both predictable, and its use checks no ancestor. So a client key could reach a file below a directory that only root may search
([bug](bug-constructed-handle-skips-search-permission.md)).

| Option | Result |
| --- | --- |
| Check the ancestors at each use | Tried for 0.3. It also refuses a handle that was issued before a `chmod`, such as a working directory. |
| A random number in each inode | 8 bytes on about 90 per file, and old inodes have none. Not built. |
| A code over the whole handle | A mount could no longer derive the handle of a file that it has renamed, and the input is up to 600 bytes. Not built. |
| **A code over the inode number** | One SipHash of 9 bytes, and 10 bytes more in a handle. The key in a handle only locates the inode, whose number is compared anyway. |

A retry record still omits the handle of a create, and a repeated reply computes the tag again, so the log does not grow.
SipHash is written out, in 20 lines with a reference vector, because the protocol core links no cryptographic library.

## Where the secret is

| Option | Result |
| --- | --- |
| Derived from the server key | A new server key would invalidate all handles, and servers with different keys would disagree. |
| In the cluster map | Clients get the map, and `rebuild-map` or a restore would lose it. |
| In the root's inode, read through a grant | A new primary would need the root's shard before its first operation. |
| **In the root's inode, with a logged copy in each shard** | A backup keeps it. A shard waits for it only once: when it is new, and after an upgrade or a restore. |

Each primary also compares its copy when it starts, and offers it to a root that has none. A repair [gives all shards the same copy](bug-salvage-invalidates-handles.md).

That request made `backup restore` refuse an unused cluster in 2 of 200 seeds, because it counted as a waiting client. The restore now waits for it.

## What needs no tag

- An administrator key, which can act as root, and a shard.
- The handle in a confined key's certificate, which the CA has signed.
- A transaction that holds a lock or a retry record. It has passed the check, or an earlier release has stored it.
- The root and the cursors of scans.

The scan for orphans and written files checks no permission, and any mount runs it. With full tags it would have let a client key link any such file into its own directory. Its tags therefore allow
only a `stat` and mount calls. Accepting untagged handles for those calls instead would have let a key settle every file.

## What failed

The check skipped the base of an absolute path, which the path resolver ignores. But the calls of sealed trees read their base and ignore the path. So `GetTreeSeal` on a constructed handle, with the path `/`,
returned that directory's handle with a valid tag. A model that read the check found this, and listed a directory below a private one with a client key. The base of each mount call is now checked
(`HandleTagTest.AbsolutePathDoesNotExemptABaseThatTheCallUses`).
