# An import without `--adopt` finished with hard links to the source

Found by a model that tested the operator's tools.

**Symptom.** An interrupted `import --adopt` was repeated without the option, and printed `0 adopted`. The files of the first run stayed links to the source, so a write to either changed both.

**Cause.** A repetition kept every existing object.

**Fix.** Without `--adopt`, it replaces an adopted object by a copy. With it, the summary counts the earlier adoptions. That costs one `stat` per existing file with several links.

**Test.** `ImportTest.ResumptionWithoutAdoptionSharesNoObjectWithTheSource`.
