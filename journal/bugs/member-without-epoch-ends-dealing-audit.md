# A member without the epoch ended a dealing audit

## Found by

A model that read the code behind the promise of ejection. A test on the in-process cluster confirmed it.

## Symptom

A late dealing had an invalid share for a member that ran with an older key file. The dealer stayed in the pool, also after that member had restored its latest key file.

## Cause

The member could not decrypt its share, and still answered that it had checked the dealing. The replica then deleted it.

## Fix

The member answers that it lacks the epoch. The replica defers those dealings, continues with the member's later sessions, and sends them again when it next connects, as it does after a restore.

Silence was rejected as the answer, because one lost epoch would block all of the member's later audits. Dropping the dealings once the ledger retires the epoch was tried, and failed the test: the failed possession checks move the keys and retire the epoch within seconds, before anyone restores the file.

## Test

`TestMemberWithoutTheEpochAuditsOnceItsKeyFileIsRestored` in `internal/replica/referee/dealingaudit`. `TestMemberWithoutTheEpochKeepsOnlyItsLatestAudits` covers the bound.

## Cost

A replica keeps up to 512 more dealings per member, also if the secret is erased for good, and repeats them with each new link. Beyond that it drops, logs and counts the oldest.
