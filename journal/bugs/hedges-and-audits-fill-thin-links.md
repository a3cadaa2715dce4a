# Schnorr runs, runners and audits multiplied on thin links

## Found by

A model that measured real processes with every link of one role limited, after the fix of the [resent pieces](resent-pieces-congest-witness-links.md).

## Symptom

- With 1 Mbit/s per coordinator, eight Schnorr signatures sent ten times their bytes, and failed after 40 s.
- With 1 Mbit/s per replica, the replicas queued 95 MB of unused dealings after four aborted sessions.
- With 5 Mbit/s per replica, 40 creates had 62 runners.
- With 1 Mbit/s per operator, two of five bursts of 40 creates failed, one after 256 aborts. In others, the outcomes took three times their bytes.

## Cause

The leader assigned a signature again after 150 ms and at doubling intervals, and each assignment started a run behind the earlier ones. A replica repeated an audit after 1 s. Every session of 8 s got another runner, even if all runners were that slow.

Lost packets made operators seem offline for moments, so the leader drew the same 31 again, and each abort added an audit of 2.5 MB. An operator requested a late batch from every replica that awaited its receipt.

## Fix

A coordinator starts another run only after the holders' receipts. The link drops a request whose equal is in transit. The leader omits the hedge beyond its limit while a second replica is slow too, and draws again only if spare operators could complete a committee. An operator asks at most one more replica for a batch. See [thin-links](../thin-links.md).

## Test

`TestCoordinatorStartsAnotherSchnorrRunOnlyIfNoRequestIsInTransit`, `TestRepetitionIsDroppedOnlyWhileItsRequestIsInTransit`, `TestSlowLinksBetweenAllReplicasCauseFewHedges`, `TestSessionWithoutSpareOperatorsKeepsItsDraw` and `TestLateBatchIsRequestedFromOnlyOneMoreReplica` each fail without their part.

## Cost

A second Schnorr run at one coordinator starts a round trip later. Each repeatable request adds two frames of 6 bytes. While an honest replica's sessions take over 4 s, a compromised one's sessions are hedged only within the limit on concurrent hedges. In a pool without spares, a session that has lost 11 members ends by its timeout of 4 s or more. If an operator's stream has stalled, and a compromised replica takes its one further request, the batch waits for the timeout of 3 s.
