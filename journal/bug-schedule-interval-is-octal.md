# `snapshot schedule --every` read a leading zero as octal

Found by a model that tested the clients.

**Symptom.** `--every 030m` set 1,440 s, and `--every 08h` was refused.

**Cause.** Leading zeros are removed by the option's type name, and `INTERVAL` was not listed.

**Fix.** It is listed.

**Test.** `QueryCommandsTest.ScheduleIntervalIsDecimal`.
