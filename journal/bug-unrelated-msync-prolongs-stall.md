# An unrelated msync prolongs the stall of an append and a truncation

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested [the wait for queued write-backs](bug-queued-writeback-undoes-write.md), of which it is a regression.

**Symptom.** [An untraceable append and a truncation](bug-untraceable-append-stalls-truncation.md) waited for up to 108 s instead of 10 s, while another program called `msync` on 3,000 scattered pages every 2 s for 100 s.

**Cause.** While 128 write-backs are running, each counts as progress for every file that is being recalled, even one with no queued write-back. That restarts the timeout, which alone ends this cycle.

**Why it is open.** No fix was built. The mount cannot see the kernel's queue, and the change stays because it prevents the loss of a synced write.
Counting only the congestion from the start of a renewal would bring that loss back: a renewal writes its pages one by one, so a later congestion can delay it too.

**Test.** `PageTokensTest.CongestionIsNoProgressForRenewalWithoutWriteback` is expected to fail. It shows the cause, without a mount.
