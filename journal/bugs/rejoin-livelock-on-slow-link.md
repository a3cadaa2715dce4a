# A restarted replica never rejoined over a slow link

## Found by

A model that tested replication with real processes.

## Symptom

At 3 Mbit/s, a replica that lacked 2.7 MB of log received 37 MB in 100 s, and stored nothing.

## Cause

Only a complete response counted as progress. The replica repeated its request each second, and got 1 MiB each time. The source's announcements waited behind that, so the replica abandoned it, and dropped the response when it came. State transfers and the rebuild of a lossy recovery had the same loop.

The test found two more. After a warm rejoin, the leader sent the whole backlog again. And a follower fenced a leader whose announcements had waited 30 s behind its entries, and dropped those entries.

## Fix

- While a frame from the source is partly read, the timers of a copy stand still, for at most 10 minutes per response. The transport closes a link that delivers no byte for 4 s, so a partial frame means progress. This needs nothing from the source, which may run an older build.
- A replica acknowledges its granted entry when it starts Raft.
- Any message keeps a peer from counting as down.

Chunks that adapt to the link were rejected: a slow disk would shrink them too, and one entry can exceed any chunk. Suppressing Raft's repeated appends was tried, and removed because it saved 8% of the bytes and no time.

## Test

`TestRejoinOverSlowLinkReceivesItsBacklogAboutOnce` copies 3 MB in each of four ways at 3 and 0.12 Mbit/s, within twice the transmission time. It fails without the fix. `TestSourceThatNeverCompletesItsResponseIsReplaced` covers the limit, and `TestPartialFrameCountsAsReceiving` the transport.

## Cost

A compromised source can delay a rejoin by 10 minutes per response, instead of 30 s. No format changes.
