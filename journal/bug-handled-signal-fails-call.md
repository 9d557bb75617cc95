# A handled signal failed a waiting call

Found by a model that ran batch jobs on mounts. The first form was a known issue of 0.4.

## Symptom

- A scheduler sent SIGTERM during a failover. Python jobs that handle it to write a last checkpoint got EINTR from `os.replace`, and False from `os.path.exists`.
- In an outage of over 5 s, the exit of a background job made bash's `[ -s FILE ]` false and a glob empty, without an error.

## Cause

The mount ended any wait for a pending SIGHUP, SIGINT, SIGQUIT or SIGTERM, even if the process handled it. Any other signal ended the wait of a call that changes nothing after 5 s.
The kernel restarts only lock calls after such a reply, so `SA_RESTART` had no effect, and programs take the error for absence.

This was the third patch to that rule, after those for [`mkdir`](bug-signal-fails-waiting-mkdir.md) and [writes](bug-signal-fails-waiting-write.md).

## Fix

Only a signal that will terminate the caller ends a wait, as on a hard NFS mount. Any signal still ends the wait for a lock. The 5 s rule and the classification of calls are deleted.

The mount now also computes which signals are fatal from their dispositions. It had relied on the kernel to add SIGKILL, which `complete_signal` omits if the thread already has a pending signal.
So an unhandled SIGUSR1 after a handled SIGALRM did not end a wait.

| Option | Outcome |
| --- | --- |
| Exempt the four signals, and keep the 5 s rule | Rejected: a handled SIGTERM still fails a `stat` in a longer outage. |
| Exempt SIGCHLD and the timers' signals | Rejected: schedulers warn with SIGUSR1. |

**Cost.** In an outage, Ctrl-C does not end a call of a program that handles SIGINT, such as bash or Python. SIGKILL does.

## Tests

`MountSignalTest.HandledSignalsFailNoWaitingCall` and `FatalSignalEndsWaitAfterHandledOne`. Every caller of `mount_model_test` now gets a periodic handled signal.
