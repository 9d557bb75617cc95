# A path that loses only large packets stalls a client (open)

Found by reading [the detection of broken links](broken-links.md), and reproduced on real processes.

**Symptom.** With an MTU of 9,000 and a filter that dropped one server's packets above 2,000 bytes to a client, `fs stat` returned at once and `fs ls` of 300 names took 5 s.
The process's other replies from that server wait behind the large one.

**Cause.** The client's packets are acknowledged, so the server looks merely slow to it, as does a proxy that acknowledges and discards. The server checks TCP only
after replies to forwarded requests, because only those have another server through which it can tell the client. The kernel resets the connection after 5 s.

**Options, not built.** Relaying whenever a server is slow would let all clients of an overloaded one bypass its backpressure. Reconnecting with a small `TCP_MAXSEG` needs the
cause of the reset, which only the server has. Linux has MTU probing for this fault (`net.ipv4.tcp_mtu_probing`), but not per socket.

**Tests.** `PathMtuTest.ClientAvoidsPathThatLosesLargeReplies` is expected to fail.
