# A path that loses only large packets stalled a client

Found by a model that read [the detection of broken links](broken-links.md), and reproduced on real processes.

**Symptom.** With a filter that dropped one server's packets above 2,500 bytes to a client, listings of 300 names took 4.5 to 14.6 s. The process's other replies from that server waited behind them.

**Cause.** The client's packets are acknowledged, so the server looks merely slow to it. The server checked TCP only after replies to forwarded requests. The kernel resets the connection after 5 s.

**Fix.** The server also checks after each 1,200 bytes of consecutive replies to one client, and reports a stall through up to four other servers. The client then uses a relay, as for any broken link.
A busy client keeps repeating an old acknowledgement, so a connection in loss recovery counts as stalled too if nothing new is acknowledged between two checks.

After the kernel's reset, the answer to a ping returns the client to the direct path, so one large reply in about 5 s waits for the detection again. Of 85 listings under the same filter, four took 0.3 s, one 1.5 s, and the rest at most 10 ms.
The cause of that one was not traced. A client that is connected to none of the four servers still waits for the reset or for a later report.

A model that tested this fix found that it took a round trip of 300 ms for a stall, so that every large reply was sent twice. With a smoothed round trip of at least 50 ms, the check now waits for two more round trips,
unless TCP's retransmission timer has expired. The link carried 1.05 bytes per byte read afterwards, instead of 2.04.
Replies that queue for over a second are still repeated, as before that fix (2.6 bytes per byte at 2 Mbit/s). The probable cause is the client's reply timeout, which does not adapt.

**Cost.** Up to 2,560 more `getsockopt` calls per second in a server.

**Tests.** `PathMtuTest.ClientAvoidsPathThatLosesLargeReplies`. Its former message filter did not show the missing acknowledgements to the sender; the simulated network now has a limit on the size of packets.
`TcpOptionsTest.ConnectionIsNotStalledWithinItsRoundTrip`. `LargeClusterPathMtuTest.ColdClientAvoidsPathThatLosesLargeReplies` and `ClientRetransmissionTest.ReplyTimeoutAdaptsToASlowLink`.
The check of the loss recovery has no automated test; a model ran it on real processes.

**Second fix (0.4).** A client that has heard nothing for 100 ms after an acknowledged send names another server to which it is connected (`kNoticeRoute`), and the stalled server reports through that one.
`ColdClientAvoidsPathThatLosesLargeReplies` now passes. A report through all servers would cost the square of their number when a host with many connections fails.
A change of route at each retransmission timeout would take a second, and would bypass the backpressure of an overloaded server. Since 0.4, the reply timeout is at least twice the last request's latency, so a slow link repeats no replies.
