# One unsettled late header stopped pruning

## Symptom

Found by a model's review of [the wait for members' checks](pruning-hides-an-offense.md). No data was lost.

1. While an honest operator had any unsettled late header, the leader learned none of its progress, and withheld every generation in whose disputed session it was a member.
2. After a last resort that had lost the header's session, that lasted for good.
3. A faulty operator that was online could do the same, and nothing named it.

## Cause

The operator reported index 0 for any unsettled header. When all members report one header, all but the first settle it at their next attempt, a second later. So a few late headers a second can keep the queue from ever being empty. With 40 operators, of which 4 were faulty, and about 2 late headers a second, it still emptied, and lists were proposed under load.

No replica settles a header of a session that its ledger lacks.

## Fix

- The operator reports the index before the earliest outcome with an unsettled header. It keeps that index only in memory, because the previous release must read the stored headers. A restored header therefore still means 0, until it is settled.
- `operator reset` discards the headers of lost outcomes, and the restored ones. A restored header of a surviving session is then lost too. Alone it proves nothing, and the last resort can also lose verdicts.
- `status` names the operators for which an entry has waited 10 minutes. It is a notice, because one faulty operator can cause it.

Letting replicas settle the headers of unknown sessions was rejected: a lagging follower and a compromised replica could then discard any.

## Tests

`TestUnsettledLateHeaderWithholdsNoEarlierGeneration`, `TestLateHeaderOfALostSessionStopsNoCheck` and `TestStatusNamesAnOperatorThatDelaysPruning` cover the three symptoms. The first two fail without their fixes.
