# An erasure needs links to the leader

## Found by

The model that [relayed checkpoints](follower-link-blocks-confirmations.md) of three signatures.

## Symptom

An operator that reaches every replica but the leader keeps its retired epoch secret. All operators do while two followers reach every replica but the leader. They erase it once the links return, and nothing is lost.

## Cause

Only the leader collects the four signatures of an erasure or a closed key, and sends them to operators.

## Fix

Every replica now certifies the erasure and sends it, and an operator without a leader asks another replica about its closed vaults. A follower sends its status at once, and again with the proof. If it gets no four signatures, it tries again only after a minute.

A first attempt was undone for lack of those details. A closed vault's share still needed the leader's proof. And while two replicas were down, every follower's status waited for the 2 s timeout and repeated each second, although rotations depend on those.

**The followers' case stays open.** Entries travel on the same links as signatures, so the two followers lack the entry, and no replica has a fourth signature. That is the same as two replicas that are down. A fix would need followers that relay Raft entries, or a smaller quorum for erasures.

## Test

`TestOperatorErasesWithoutALinkToTheLeader` and `TestHolderErasesTheShareOfAClosedVaultWithoutALinkToTheLeader` fail without the fix. `TestKnownIssueErasureNeedsLinksToTheLeader` is the expected failure for the followers.

## Cost

An operator that has ever erased an epoch verifies five proofs a minute instead of one. Each can start a sweep of the shares that remain in erasable epochs, whose rate is limited as before.
