# An import without `--adopt` finished with hard links to the source

Found by a model that tested the operator's tools.

**Symptom.** An interrupted `import --adopt` was repeated without the option, and printed `0 adopted`. The files of the first run stayed links to the source, so a write to either changed both.

**Cause.** A repetition kept every existing object.

**Fix.** Without `--adopt`, it replaces an adopted object by a copy. With it, the summary counts the earlier adoptions. That costs one `stat` per existing file with several links.

That first fix missed a file that the source had renamed meanwhile, as a model that tested it showed. So the mark records `--adopt`, and a later run without it reports each object that still has a further link. Removing those files instead was rejected: a copy of the data directory by `cp -al` has such links too. Refusing every such repetition worked, but left only a new import to a user who had changed their mind.

**Test.** `ImportTest.ResumptionWithoutAdoptionSharesNoObjectWithTheSource`.
