# `fsck` reported `clean` although the objects of a snapshot were missing

Found by a model that tested the operator's tools.

**Symptom.** The former object of an overwritten or removed file was missing, so reads in the snapshot failed. `fsck --data-directory` found nothing.

**Cause.** It compared only the current generation, and skipped the orphans outside a trash.

**Fix.** `FrozenObjectChecker` requires each frozen generation with at least its frozen size. It reads the catalog after the objects, so a snapshot that is deleted meanwhile causes no finding.

**Test.** `FsckDamageTest` removes and shortens each object of a random tree, and damages each of its records in several ways.
One damage had no finding, and is left out: a trash entry that names another directory. Release 0.3 has left such entries, which are unreachable until they expire.
