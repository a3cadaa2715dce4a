# Half-open links let a replaced machine take over, and lose a key

## Found by

A model that tested [the fix for dropped SYNs](dropped-syn-admits-old-machine.md) with real processes.

## Symptom

All four peers of a replacement lost power without closing their links. After 1.9 s they started beside the replaced machine: two that had missed the replacement, and two on snapshots. The replacement exited, and `key get` denied an issued key. After an outage of 8 s, the old machine exited instead.

## Cause

A node did not dial a peer to which it had a link. It detected a dead link at TCP's next retransmission, or after 4 to 5 s. An unanswered handshake likewise blocked the next attempt for 5 s. The old machine waits 750 ms for an objection.

## Fix

A replica that has read nothing from a peer for 300 to 600 ms dials it again, and keeps its link meanwhile. Each process draws its own leaf certificate. If the new connection has another one than the link, it replaces the link. Otherwise it is closed before the hello, and neither handler sees it.

A replica also starts another handshake every 300 ms until the first byte of an answer arrives. So a host that hangs before it loses power causes no delay either.

| option | why not |
|---|---|
| Wait longer than the link's timeout, always or if the peers have just started | Each restart of a whole cluster would take over 5 s. A wait of 1.5 s already [failed tests](../machine-generations.md#rejected) |
| Close a link after 500 ms of silence | It would close slow and lossy links |
| Replace a silent link without comparing certificates | A peer whose event loop stalls would lose its queued messages and its tunnels |
| The restarted peer's link displaces the half-open one | These peers dial the old machine |

## Test

`TestReplicaReplacesHalfOpenLinkToRestartedPeer` and `TestReplicaUsesFirstAnsweredHandshake` fail without the fix. `TestReplicaKeepsLinkToSilentPeerThatHasNotRestarted` covers a slow peer. The script passed with outages of 0.7, 1.9 and 3.6 s, with peers that were paused for 5.5 s before the outage, and with an old machine on 36c4681. It needs a network namespace, and is not in the repository.

The former expected failure modeled the dead links as a partition of 1.4 s. A real partition [still admits the old machine](../machine-generations.md#what-no-rule-can-prevent), so that test remains, as `TestPartitionOfReplacementDoesNotAdmitOldMachine`.

## Cost

No restart or failover waits longer, and no format changes. A silent replica gets up to four connections a second from each other one. A paused one, or one of an earlier release, logs them as refused. A peer that has renewed its certificate since a link was opened has that link replaced at its next silence.
