# CN6: uploads through one proxy were reset on a congested uplink

**Found by** an independent test: 400 clients upload 1 MB each over 5 Mbit/s. [The first attempts](CN3-CN8-proxy-ends-without-proof.md#cn6-uploads-on-a-slow-uplink) aimed at the overload.

**Cause.** Every reset in those runs was the rule that ends a session whose inputs have had one gap for 15 s. It is meant for a path that drops all long packets. Under congestion, the one
retransmission of each second can be lost 15 times in a row.

**Fix.** A full packet from the same address and port disproves a narrow path, and restarts that time. The sessions of a proxy share one socket, so any of them gives the proof.

| Build | Clients that were reset within 45 s, in alternating runs |
|---|---|
| Before | 21, 1, 16 |
| Only a full packet of the same session counts | 10, 6, 1 |
| Before | 12, 5, 7 |
| A full packet on the same path counts | 0, 0, 0 |

**Cost.** One comparison for each data packet. A match remembers only its latest full packet, so a proxy whose packets are a small share of those gets the proof less often.

**Still open.** The link is still overloaded by retransmissions and pings. In one run with uploads of 100 KB, which all finish in about 80 s, one client of 400 was reset by the idle timeout of 30 s. The earlier build reset 6 for their gaps. That needs one pacer for all packets of a proxy.

**Test.** `a_gap_in_the_inputs_ends_a_session_only_while_no_full_packet_arrives_on_its_path`.
