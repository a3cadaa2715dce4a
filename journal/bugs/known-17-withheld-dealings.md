# The dealer of an invalid share escaped if its victim never got the dealing

## Found by

A model that read the protocol. Another one showed the first part on real processes.

## Symptom

A dealer gave only a colluding coordinator its invalid dealing, and was never ejected. The same followed if the refusing member was down for longer than two buffers lasted.

## Cause

In the first case, no honest node ever holds evidence. In the second, later sessions displaced the refused dealings, and the follower learned of a refusal only after a second.

## Fix

The first case is [impossible to convict](../withheld-dealings.md), and its dealer cannot qualify. For the second, each archive keeps a member's latest refused dealings, and the replicas get a refusal at once. A replica also stores every unused dealing until its members have checked it.

## Test

`TestMemberAnswersABoundedNumberOfProposals` now counts the five copies of the first refusal. `TestRefusedDealingsOutlastLaterSessions` fails without either change. `TestDealerWhoseBodyNoHonestNodeHoldsDoesNotQualify` covers the first case, and `TestUnqualifiedDealerOfAnAbsentVictimIsEjected` an absent victim. The simulation adds the testbed's new `withhold-dealings` behavior to `invalid-share` for even seeds.

## Cost

An archive can hold twice as many sessions. A refusal costs five more messages and a second copy of the dealings. Not measured.
