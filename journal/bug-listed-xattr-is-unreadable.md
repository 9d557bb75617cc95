# A mount listed xattrs that it refused to read

Found by a model that tested the mount. After an import of a file with `security.capability` or `security.selinux`, `rsync -aX` from a mount failed with exit code 23.

**Cause.** The mount returned the servers' list of names, but answers `getxattr` of these names with ENODATA or EOPNOTSUPP without a request.

**Fix.** `listxattr` omits them. They stay stored, and the library and `canopy fs xattr` still list and read them.

**Test.** `MountUnforwardedCallTest.ListxattrOmitsNamesThatGetxattrRefuses`.
