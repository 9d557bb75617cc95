# The dashboard gave wrong reports during faults

Found by a model that watched it in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| For a paused server, the advice was `cluster start`, which answers "already running" | It assumed a dead process | It says to kill the process first |
| With six pages and a silent server, `unknown` every few seconds | Requests that had waited for one of four HTTP threads began a second report of 2 s | A report is reused for 100 ms after its end, and a page waits 200 ms between requests |
| An old path during an outage | Names cannot be read then | The summary says so |
| "only through server 3" just after a restart | The dashboard's client had not reconnected yet | Relayed clients are not reported for 3 s after a restart |
| "failover 1 → 1" at the time of the controller's resume | It compared two maps that were far apart | The row shows the interval and the gap. `failovers_total` counts each failover. |
| Two paths with a right-to-left word looked alike | Bidirectional reordering crossed the slashes | Only the letters of one word are reordered |
| Valid text was escaped | One invalid byte escaped all that were not ASCII, and joiners counted as controls | Valid sequences are decoded, and a joiner is escaped only after ASCII, a space or a control |
| A drained server "does not answer" | The report lacked the mode | It is shown as drained |

**Tests.** `tests/dashboard`: `test_more_pages_than_threads_share_a_slow_report`, `test_paused_controller_reports_a_gap`, `test_gaps_and_drained_servers_are_marked`, `test_valid_text_is_not_escaped`,
`test_right_to_left_name_keeps_its_position`. The report after a restart is a race, and has no test.
