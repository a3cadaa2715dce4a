# Late dealings at two replicas were never compared

## Found by

A model that read the code behind the promise of ejection. A test on the in-process cluster confirmed it.

## Symptom

A dealer sent two different signed dealings, after the session, to two replicas. Every member was shown both, and the dealer stayed in the pool.

## Cause

A replica compares a late dealing only with the ledger and with its own. A member kept nothing of an audit.

## Fix

A member keeps the authentic headers of its last 16,384 audited dealings in memory, and reports a conflict. A ledger record per late dealing was rejected, because slow honest dealers would grow the ledger.

## Test

`TestDifferentLateDealingsAtTwoReplicasEjectTheirDealer` in `internal/replica/referee/dealingaudit`.

## Cost

One signature check per audited dealing, and up to 5 MB per operator. The conflict is missed if every honest member restarts, or audits 16,384 other dealings, between the two.
