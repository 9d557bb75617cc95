# Deviations that the manual describes (open)

Found by a model that compared the manual with its promises. It did not reproduce them or attempt a fix, and none has a test that is expected to fail.

| Symptom | Cause | Page |
| --- | --- | --- |
