# A read during a file's first write returned zeros

Found by a model that tested the system through its mounts.

**Symptom.** Readers polled an empty file without an object while another process wrote 12 bytes. In 5 to 13 reads per run they got 12 zero bytes.

**Cause.** The read found no object, filled its buffer with zeros, and only then took the size, which a settlement had raised meanwhile.

**Fix.** A read and `SEEK_HOLE` use the size from before their search for the object. There is no cost.

**Test.** `FileContentsTest.ReadDuringFirstWriteReturnsNoZeros`.
