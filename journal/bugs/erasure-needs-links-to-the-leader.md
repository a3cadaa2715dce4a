# An erasure needs links to the leader

## Found by

The model that [relayed checkpoints](follower-link-blocks-confirmations.md) of three signatures.

## Symptom

An operator that reaches every replica but the leader keeps its retired epoch secret. All operators do while two followers reach every replica but the leader. They erase it once the links return, and nothing is lost.

## Cause

Only the leader collects the four signatures of an erasure or a closed key, and sends them to operators.

## Fix

Open.

Relaying checkpoints of four signatures cannot help the followers' case. Entries travel on the same links as signatures, so the two followers lack the entry, and no replica has a fourth signature.

Tried and undone: every replica certifies the erasure, and sends it. The operator then erased its secret. But one with a closed vault's share still needs the leader's proof. And while two replicas are down, every follower's status would wait for the 2 s timeout and repeat each second, although rotations depend on those.

## Test

`TestKnownIssueErasureNeedsLinksToTheLeader` is an expected failure for both cases. It also requires the erasure once the links return.
