# A victim erased its epoch secret before it was shown a stored dealing

Partly fixed.

## Found by

A model that tested the audits of unused dealings on real processes.

## Symptom

A replica stored a late dealing with an invalid share for an absent member, and was stopped within 2 s. The member returned, the pool rotated, and the other four replicas certified the erasure. The replica then sent the dealing to a member that could no longer decrypt its share.

## Cause

The dealing had one holder for 2 s, although its member was known to be disconnected. And erasure knew nothing of pending audits, so it could also overtake a running replica with a long queue, or one that linked to a returning member just after the leader.

## Fix

A replica copies the dealings for a disconnected member as it stores them.

Each replica's epoch status names the latest erasure that it has applied, and says whether it has dealings from before that for the operator. The operator erases only when no replica has. It waits 5 s for a replica that has not reported on that erasure, and an hour for one that reports dealings. An hour covers about 180,000 sessions.

Two other options were rejected. A replica cannot withhold its signature from one erasure, because it signs checkpoints of the whole ledger. A wait without a limit would let one compromised replica keep every retired secret in existence, which endangers keys, while a missed audit does not.

## Tests

`TestDealingForADisconnectedMemberOutlastsAnImmediateStopOfItsHolder` and `TestMemberChecksStoredDealingsBeforeItErasesTheirEpoch` fail without the fix. `TestOneReplicaDelaysAnErasureOnlyUntilATimeout` checks both limits. The original script asserted that no other replica had a copy, so its setup was changed: on real processes, the dealer is now ejected when the victim returns, while the first holder is down.

## Cost

An erasure waits up to a second for the followers' statuses, and 5 s while a replica is down. A compromised replica can delay it by an hour, which starts again when the operator restarts. A member that is disconnected for under 2 s now causes copies.

## What remains

Nobody knows of a dealing whose only holder is absent, so the erasure proceeds (`TestKnownIssueErasurePrecedesTheReturnOfASoleHolder`). Only an erasure that needs all five replicas could prevent that, and one replica could then stop all erasures.
