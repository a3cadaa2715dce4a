# A cheat that an honest node has received is lost

**Open.** There was no time for a fix.

## Found by

A model that compared the documented limits with the promise that a cheating dealer is ejected.

## Symptom

The cheater stays in the pool. No key or signature is wrong. Each case repeats in virtual time:

1. The victim of an [unused dealing](../../docs/protocol.md#unused-dealings) is absent, and the replica that holds it loses its disk or stays down. The same fault at another replica does not prevent the ejection.
2. A dealer sends one replica 512 valid late dealings while its victim is absent, and then an invalid one. After 511 it is ejected.
3. A coordinator finds an invalid partial signature while it reaches no replica, and crashes. Without the crash, the evidence arrives after the outage.

## Cause

1. Only the runner's replica stores the dealing, outside the ledger (`referee/dealingaudit/sender.go`).
2. `maxQueueLength` is per member and keeps the oldest, so one dealer can fill it for all.
3. The coordinator's `accuser` keeps evidence only in memory, and sends it only to replicas (`signing/accusation.go`).

## Fixes to try

1. Store the dealing on three replicas, each of which audits it until the member responds.
2. Give each dealer its own share of a member's queue. A dealer could still fill its own, so store dealings beyond it without queueing them in memory, or draw that dealer less often until its audits have drained.
3. Also send the evidence to the run's holders, which can verify it and resubmit it from their outboxes. A coordinator then still needs no disk.

## Tests

`TestKnownIssueUnusedDealingIsLostWithOneReplica`, `TestKnownIssueValidDealingsDisplaceTheAuditOfAnInvalidOne` and `TestKnownIssueCoordinatorLosesEvidenceInACrash`.
