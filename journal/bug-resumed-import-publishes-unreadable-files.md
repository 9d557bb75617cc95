# A resumed import published files without contents

Found by a model that tested the clients.

**Symptom.** Files left the source between two runs. The second reported no error, but reading them failed with EIO.

**Cause.** An entry precedes its object, and a later run visited only the source's names.

**Fix.** A resumed run ends with a walk of the destination, which removes each file whose object is missing. That also covers directories that the source no longer lets it read.

**Cost.** For a resumed run, a listing of each directory and one more `stat` of each object.

**Test.** `ImportTest.ResumptionRemovesLeftoverFilesWithoutContents`.
