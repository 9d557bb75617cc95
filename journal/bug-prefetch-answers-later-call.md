# A prefetched lookup can answer a later call (open)

Suspected [in the design](mount-lookups.md#binding-a-result-to-its-system-call), and reproduced by a model that fixed bugs.

**Symptom.** A call ends before its last lookup. The thread repeats it with identical arguments, while another thread switches its directory descriptor to a directory on that path and back. The second call gets the first one's result.

**Cause.** The mount reads the descriptor after the kernel has, and so takes the first getattr of the second call for an inner one of the first.

**Open.** A request does not identify its system call, and `/proc` has no counter of calls. Discarding the results at a repeated getattr would fix the test, but not a walk that a nested mount has ended, whose requests are exactly those of one call.
Only a request per component is exact, which multiplies the requests of every deep path by about 20. The trigger is a program that races with itself.

**Test.** `MountPrefetchBindingTest.ReplacedDescriptorDoesNotRevealAnEarlierLookup`, which is expected to fail.
