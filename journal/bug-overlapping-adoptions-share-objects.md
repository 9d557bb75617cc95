# Concurrent adoptions gave two files one object

Found by a model that tested the operator's tools.

**Symptom.** After two simultaneous `import --adopt` of one source, writes to one destination changed about 2,950 of 3,000 files of the other, although that was sealed.

**Cause.** An import trusted the link count of its scan, and the other one added its link afterwards.

**Fix.** After its own link, an import checks that the file has only that link and the imported names, and that those still exist. Otherwise it removes the object and copies. Of two imports,
the later link sees both. A repetition checks the objects of the earlier run, which may have ended between the two steps. An adoption costs one more `statx`, and an open per name.
Objects that are already shared are not detected; `find -links +1` in the data directory lists them once the sources are removed.

**Test.** `ImportTest`: `OverlappingAdoptionsShareNoObject` and `ResumptionCopiesAdoptedObjectThatHasFurtherLinks`.
