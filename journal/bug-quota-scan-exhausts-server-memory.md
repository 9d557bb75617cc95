# A quota scan of 6,500 directories took 1.3 GB

Found by a model that tested the tree policies.

**Symptom.** With 5,000 directories below a chain of 1,500 long names, the scanning server passed its memory limit, and other users got `ENOSPC`.

**Cause.** Each pending directory held its whole path, 384 kB here. `seal` did the same.

**Fix.** `SharedPath` holds a name and a pointer to its parent, and builds the string only for a message. Its destructor is iterative, because the
depth is unbounded.

**Test.** `DeepTreeScanTest`.
