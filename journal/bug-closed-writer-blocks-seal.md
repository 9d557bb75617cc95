# A closed writer prevents a seal while a reader remains

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. Release 0.2 has it too.

**Symptom.** With passthrough, a file is opened with `O_RDWR` and closed, and a read-only descriptor of it remains on that mount. Until that is closed too,
`seal` fails with "the file is open for writing on a mount".

**Cause.** The kernel does not report a passthrough mapping, so `FileWriter` stays registered from an `O_RDWR` open on. Only the last close of the file probes for a mapping and ends the registration.

**Why it is open.** No fix was built. The probe, `FileObject::is_writable_elsewhere`, replaces the shared descriptor of the object by a read-only one, and `release_writer` clears the mappable flag unconditionally.
Before the last close, both would race with another `O_RDWR` open, whose stores could then go unsettled or change a sealed file. A fix must exclude such opens from the probe until the release.

A second trigger, without any descriptor, [is fixed](bug-restored-file-is-never-reclaimed.md).

**Test.** `MountClosedWriterTest.ReadOnlyDescriptorDoesNotPreventSeal` expects the failure.
