# A cheat that an honest node has received is lost

## Found by

A model that compared the documented limits with the promise that a cheating dealer is ejected.

## Symptom

The cheater stays in the pool. No key or signature is wrong. Each case repeats in virtual time:

1. The victim of an [unused dealing](../../docs/protocol.md#unused-dealings) is absent, and the replica that holds it loses its disk or stays down. The same fault at another replica does not prevent the ejection.
2. A dealer sends one replica 512 valid late dealings while its victim is absent, and then an invalid one. After 511 it is ejected.
3. A coordinator finds an invalid partial signature while it reaches no replica, and crashes. Without the crash, the evidence arrives after the outage.
4. A dealer sends two replicas different late dealings, and every member restarts between them.

## Cause

1. Only the runner's replica stores the dealing, outside the ledger (`referee/dealingaudit/sender.go`).
2. `maxQueueLength` is per member and keeps the oldest, so one dealer can fill it for all.
3. The coordinator's `accuser` keeps evidence only in memory, and sends it only to replicas (`signing/accusation.go`).
4. Members kept the headers of their audits only in memory.

## Fix

1. If a member has not responded for 2 s, its dealings go to the next two connected replicas, which audit them too. Copying every dealing would triple what liars can cost. A first version copied whatever was unchecked after 2 s, and a test with a burst of 520 dealings showed that members which merely waited for their turn then caused copies of all. A copy hides no later dealing, because a compromised replica could mark the victim as done.
2. A full queue still takes the dealings of every session that closed before it had been full for 30 s. The draw skips an absent member within seconds, so that member loses none of a new key, even if the dealer has saved up thousands. A share of the queue per dealer was rejected, because the dealer fills its own. Keeping the newest was too, because it then cheats first.
3. The coordinator also sends the evidence to 11 other holders, of which two are honest, and to all if the verdict is late. A holder waits 3 s, so that it normally verifies nothing. It takes only evidence against an operator, because a coordinator can convict keys of its own without end. Holders now store such evidence, and also what they find themselves in an ECDSA attempt.
4. Members store those headers in a ring of 16,384 rows, with the lazy sync. A sync per audit would let liars cause ten per key at every member.

## Tests

`TestUnusedDealingOutlastsTheLossOfOneReplica`, `TestValidDealingsDoNotDisplaceTheAuditOfAnInvalidOne` and `TestEvidenceOutlastsAnOutageAndACrashOfItsCoordinator` were the expected failures. `TestDealingsOfEarlierSessionsNeverOverflowTheQueueOfAnAbsentMember`, `TestDifferentLateDealingsEjectTheirDealerAcrossARestartOfAllMembers`, `TestCopyOfACompromisedReplicaHidesNoDealing`, `TestHoldersConvictIfTheCoordinatorNeverReachesAReplica`, `TestHolderSubmitsOnlyValidEvidenceAgainstAnOperatorWithoutAVerdict` and `TestEvidenceAgainstASignerOutlastsACrashUntilItsVerdict` cover the rest.

## Cost

By counting, and not measured:

- Members that respond cause no copy. One that does not causes at most 512 per replica, and then one per 10 s. Each costs two replicas 0.27 ms and 8 KB of disk, and the member two more checks when it returns.
- A member that never responds makes a replica store 30 s more of dealings, once.
- A coordinator sends each piece of evidence 11 more times.
- A member writes 0.2 KB per audited dealing, without a sync of its own, and keeps at most 3.5 MB.

## What remains

> **Superseded** by [a later fix](full-audit-queue-hides-a-cheat.md): the queue continues on disk.

A member that stays in the draw, and checks fewer dealings than arrive, is not shown all. Nor is an absent one that reshares keep: each leaves up to ten honest dealings unused. We had overlooked that case, until a script's check of the dropped dealings failed. In its run on real processes, four keys kept a killed operator, and two replicas had cut its queue after about 20 reshares of each. Dealers can also cause it by exceeding the rate of the audits, or a worker's budgets. No design avoids it with bounded resources: only its recipient can tell an invalid share from a valid one, so among more dealings than can be sent or stored, any dropped one may be the cheat. A random linear combination would detect the cheat, but only the signed body convicts. Such a dealing is in no key, and has the effect of silence. `TestKnownIssueFullAuditQueueHidesTheCheatOfALaterSession` shows the limit. A larger queue would only move it.

A dealing has one holder until it is copied, which takes 2 s after its session has closed.
