# A starved cluster made no progress

## Found by

CI. `TestEveryRoleRestartsUnderLoadWithACheater` once had no leader for four minutes under the race detector.

## Symptom

Pinned to two cores, that test failed or had not finished after 170 s in 3 of 10 runs. Leaders handed over in turn, each with a commit latency of 2 s, to a follower that reported 15 ms. One learned of its successor 36 s late, and issued handovers until then.

## Cause

We counted each replica's messages by type, every 4 s. Three causes fed each other.

1. **Late headers were resent at a fixed rate.** One aborted session leaves up to 31 headers with each of 31 members, and each member resent 16 a second. They took most of the leader's event loop: about 1,000 per 4 s, beside 600 queries to confirm their settlement. A settlement needs the leader's commits and an answer within 5 s, so the resends kept themselves alive. The budget for such requests charges their nominal cost, which a starved process never reaches.
2. **The replicas' links got one turn in 22.** Sixteen operators' links waited for the event loop, and each link handles one message per turn. The leader handled 69 to 290 Raft messages in 4 s, where its peers sent about 900. The rest queued in the sockets, with the clock samples and the news of a later term. Old acknowledgements kept satisfying its quorum check.
3. **A round trip above 500 ms caused a handover, even with every processor busy.** The load followed the lead, and the former leader's backlog made it useless as a follower.

## Fix

1. A member halves its resends in each second without a settlement, down to one, and raises them by two per settlement.
2. At most two operators' links wait for the loop.
3. While the load explains a slow round trip, the handover takes 56 s instead of 1.4. A hung disk still causes one at once.

With all three, nine of nine runs on two cores passed, in 30 to 60 s, with at most one handover. The three runs before them took 35 s, 73 s and over 75 s, with up to four. The fixes were not measured separately.

The leader of such a cluster still falls behind its operators' heartbeats, and marks them offline for a few seconds. That costs aborted sessions, but ends by itself.

**A lower bound on processor time remained.** When about 200 other runnable threads shared the 32-core machine, five of six runs on two of its cores had not finished after 150 s, and clock samples were again a minute late. Probes, announcements and Raft heartbeats are sent on timers, about 180 messages a second to the leader, whether or not it has handled the earlier ones.

Those messages now slow down while a peer's latest answered probe is over 0.7 s old: probes and announcements to one a second, and Raft heartbeats to five. Sending each only after the previous one is answered would have let one lost probe end the exclusions on which a rejoin relies. In virtual time, replicas that handle 70 messages a second were 3 s behind after 6 s, and now stay within 3 s for a minute and commit. A leader still needs about 50 a second. Operators' heartbeats now [answer the leader's announcements](../idle-pool.md#heartbeats-on-request). The run beside 200 other threads was not repeated.

| rejected on paper | why not |
|---|---|
| Run the test alone in CI | The stall needs no race detector, only an abort and a slow leader |
| Handle a batch of a replica's messages per turn | The link's reader cannot tell whether another frame has arrived, without a second goroutine per link |
| Never hand over while saturated | Other programs can saturate every machine for days, and a leader with a bad link would stay |

## Test

`TestLateHeadersAreResentAsFastAsTheLeaderSettlesThem` in `internal/session/dkg/member`, `TestStarvedClusterKeepsItsLeaderAndCommits` and `TestStarvedReplicasKeepUpWithTheirPeers` in `internal/replica/replication`, and `internal/network/transport/large_pool_test.go`.

## Cost

After an outage, a member needs four more seconds to resend at its full rate.
