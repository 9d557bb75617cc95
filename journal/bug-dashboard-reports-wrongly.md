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

## Second round (0.4)

Found by another model in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With 64 servers, the shard ids pushed a subtree's name out of view, and the tables began thousands of pixels down | No bound | A long list becomes a count. The map scrolls, and the header stays, with links. |
| A blocked `chmod` named its shard only half of the time | Its attempts shared one start time, and the tie went to any of them | The executing attempt gives the cause |
| A wait restarted after 27 s | Not a timeout, as I first guessed: the shard replaced a paused member, and its new epoch forgot the waiting attempts | A retransmission carries its wait, which replaces the sharing of start times |
| `unavailable` during a handback | The statuses were up to 2 s older than the map | The affected servers are asked again, for up to 300 ms. A poll is repeated if its own process was paused. |
| A resumed controller was "blocked" | Its etcd request had timed out during the pause (reproduced only in the simulator) | Such a read is repeated, and a status call that is overdue no longer ends the later ones |
| The words of a right-to-left name were reversed | Each word was isolated | A phrase is, up to the next slash |
| Cut lists and a wrong token had no message | | They have |

**Tests.** `FaultReportTest`, and in `tests/dashboard`: `test_large_cluster_keeps_health_and_tables_in_view`, `test_cut_list_has_a_note`, `test_login_explains_the_token`.
