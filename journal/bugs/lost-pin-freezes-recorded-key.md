# A lost reshare's pin freezes a recorded key

## Found by

A model that tested the clients.

## Symptom

A disaster lost an activation, and a reshare that pinned an older key. The tenant enrolled another spending key. The key then neither signed nor was reshared, and `admin rotate-pool` stalled. By `InheritPin`, the new key of a lost vault with such a reshare froze too.

## Cause

Holders keep the first pin that they deal into, so that replicas cannot lift it by withholding the outcome. They dealt before any operator had stored the activation, and the referee opens only the ledger's chain.

## Fix

Except for a repair, the leader starts a reshare that pins a key only once a quorum of operators or a recorded backup holds the activation. A recovery then reinstates the chain, which is permanent. The check precedes the proposal, so a refusal uses no attempt. It is repeated before the approvals, because the ledger selects the pin later. Creates need no check: a ledger that lacks the activation lacks those keys, and their pins govern no other share. No ledger rule changes, so version 4 has the fix too.

A host that saw a lost chain active also refuses to enroll other keys without `--abandon-lost-chain`, unless they are pending already.

## Open

The key still freezes if the tenant enrolls other keys after a recovery has lost a confirmed activation, by `--accept-responses` or a fork, or an unconfirmed one if the reshare was a [repair](stored-activation-stalls-repair.md) or its leader ran 36c4681. It can be exported. Two designs for the holders were rejected without being built:

- Dropping the pin at a recovery lets whoever can record one lift it.
- Accepting any chain with the same recovery key lets replicas name their own spending key, because the recovery key does not sign link 0.

These cases need a statement by the lost chain's recovery key, which requests and reshares carry to the holders.

## Since witnessing

Replicas approve a reshare only once the activation that it pins is certified, also for a repair. Only the last resort can then lose it, and `operator reset` drops the holders' pins with the lost ledger. That closes the open cases. The tests are `TestReshareWaitsForTheCertificationOfTheActivation` and `TestKeySignsAndRotatesAfterTheLastResortHasLostItsPin`; the section below names their predecessors.

## Test

`TestKeySignsForOtherKeysAfterALostActivation`, `TestOpenReshareWaitsForTheRetentionOfTheActivation` and `TestEnrollmentDoesNotReplaceALostChainImplicitly` fail without the fixes. `TestKnownIssueLostPinFreezesRecordedKey` is the expected failure for the holders, and `TestKnownIssueLostPinStopsSignaturesAndThePoolRotation` for a cluster.

## Cost

After an activation, the tenant's unpinned keys are reshared only for a repair, until over half of the operators or a recorded backup hold it. That normally takes a few round trips.
