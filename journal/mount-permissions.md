# Who checks permissions on a mount

## Problem

In 0.1 the servers checked each request against the caller's uid, gid and the groups in `/proc`, and the kernel checked nothing. Compared with ext4:

- The kernel opens FIFOs and sockets, and resolves `.` and `..`, without a request. The mount checked a FIFO during its lookup if it recognized an `open` in `/proc`, and otherwise allowed it.
  `O_PATH` and `/proc/self/fd`, io_uring, a 32-bit program or a mount without `CAP_SYS_PTRACE` each opened root's 0600 FIFO. `private/..` needed no search permission.
- A request has no capabilities. Root of a user namespace was refused its own files, and root without capabilities was allowed everything.
- Unreadable groups, or those after the 1,024th, counted as absent, which grants access under mode 0705.

## Options

| Option | Outcome |
| --- | --- |
| Recognize more system calls | A reopen through `/proc/self/fd` and `..` send no request at all. |
| A separate node for callers without permission | Gives them another pipe, not EACCES, and dentries are shared between users. |
| `default_permissions`, and the servers check as before | Closes every bypass, but still refuses capabilities, and `/proc` still decides. |
| The same with `CapEff` from `/proc` | Wrong for io_uring's personalities and for overlayfs, whose credentials are not the thread's. |
| `default_permissions`, and the servers check nothing | The kernel checks `fchmod` against a cached owner, so a former owner could change the mode. In a sticky directory, another mount can replace the entry after the check. |
| `default_permissions`, and a change carries what the kernel has checked (chosen) | Below. |

## The approval

A change lists the number, mode, uid and gid of each inode as the kernel has seen it. A server skips its check for an inode that still matches. For any other it checks the caller's ids, as in 0.1.
So a check and its change are atomic, and the groups in `/proc` matter only if the kernel has allowed the call and a mode has changed meanwhile. They also decide whether a write keeps a set-group-ID bit that is not executable.
Reads approve every inode: the kernel has checked attributes that were fetched during the call.

- **Wrong guess:** the mount's latest attributes are what the kernel has checked. With two threads, a former owner can pass the kernel's check on the old owner while an `fstat` fetches the new one.
  Counting them for the threads that had received them was wrong too, because the kernel discards replies. A node whose permissions have changed is now [checked against the caller's credentials](bug-chmod-ignored-while-file-is-written.md).
- **A client key** can claim any uid but 0, so an approval gives it nothing new if it covers only inodes and ids other than root's. A root-owned inode gets its group's permissions, as any claimed group would.
- **The sticky bit** needs the approval of the entry's inode, which [only a capability gives](bug-sticky-directory-unlink-race.md). That of the directory alone would cover a replaced entry.
- **A create that finds a file.** The kernel checks no mode after `CREATE`. The mount [checks it](bug-create-fails-with-estale.md).

[mount-lookups.md](mount-lookups.md) has the cost in requests.

## What the kernel decides alone

- `setattr_prepare` uses the cached owner, without a getattr. After another mount's `chown`, the new owner's `fchmod` fails with EPERM until any call has fetched the attributes.
  FUSE cannot prevent this together with the bypasses above: `fuse_do_setattr` skips the check (`ATTR_FORCE`) only without `default_permissions`, `chmod_common` and `notify_change` send no request before it,
  and no notification changes the cached owner. The call is refused, never wrongly allowed.
- The kernel does not know of root squash. For root, the calls that docs/mount.md lists follow the kernel; every other call is checked as nobody.
- `fuse_change_attributes` drops a reply if another one was applied since its request was sent, even if that has older attributes. Both the lookup and the getattr of one call would have to lose that race
  against replies from before a `chmod`. A completed write has the same effect, which [makes it common](bug-chmod-ignored-while-file-is-written.md).
