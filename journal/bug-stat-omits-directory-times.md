# lstat of "link/" returned an old mtime

Found by a model that tested the clients. If the symlink led to a directory that the path had passed, the result omitted the changes of its entries.

**Cause.** The prefetch dropped the trailing slash, predicted the symlink as the target, and answered the directory's getattr as a permission check, without times.

**Fix.** The prediction follows such a symlink. After the last predicted lookup, every directory also gets its times, which can cost a path that ends in `..` one request.

**Test.** `MountTest.LstatThroughSymlinkWithTrailingSlashReturnsCurrentTimes`.
