# Churn in many trees evicted other users' removals

Found by a model that tested the policies.

**Symptom.** A job enabled a trash in each of 100 directories and churned in them. Another user could restore only 55 of 500 files.

**Cause.** Each pair of a tree and a user got an equal share, and any user can make trees.

**Fix.** The limit is divided among the users first, and each user keeps at least one sample.

**Test.** `TrashEvictionTest.DividesLimitAmongUsersBeforeTrees`.
