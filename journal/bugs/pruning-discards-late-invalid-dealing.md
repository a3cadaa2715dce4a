# Pruning discarded a stored invalid dealing

## Found by

A model that combined a late cheating dealer with an absent victim and pruning, on real processes.

## Symptom

A replica stored a late dealing with an invalid share for an absent member. The generation was pruned before that member returned. The replica then deleted the dealing without a log line or a count, and the dealer stayed in the pool.

## Cause

The replica built each audit request from the ledger's session row, and took `ErrPruned`, which wraps `ErrNotFound`, for a session that a last resort had lost. The leader decides on pruning, and knows nothing of the dealings on each replica's disk.

## Fix

The replica stores the descriptor and the exchange proofs with the first dealing of a session, and deletes them with the last. Evidence needs no ledger row either, so the conviction no longer depends on the session. That also covers a victim that had already checked the generation, and a storing replica that is down while its peers prune.

Two other options were rejected. Reporting stored dealings to the leader, so that it withholds the generation, adds a rule that delays pruning, and fails while the storing replica is down. Copying the descriptor only when a prune list names the session fails if that replica receives the pruned ledger by a state transfer.

A member also refused to audit a session of an earlier protocol version, so the upgrade would have discarded every stored dealing. It now audits version 6 too. A dealing that 0.5.0 has stored still needs the ledger's row. If that is gone, the replica logs and counts the loss.

A dealing that first arrives after its session is pruned names only the hash of its descriptor, so no node can authenticate it. `keyforge_referee_dropped_dealings_total` now counts it, and one that is over 16,384 entries late.

## Test

`TestStoredDealingEjectsAfterItsSessionIsPruned` and `TestKnownIssueDealingThatFollowsThePruningOfItsSessionEjectsNobody`, which checks the count, in `internal/replica/referee/pruning`. Both fail without the fix.

## Cost

One more row per session with a stored dealing, with a descriptor of 31 members, until every member has answered. A request reads that row instead of up to 62 epochs and two sessions.
