# The simulation blamed a deposed leader for its successor's key

## Found by

Seed 8410 of 10,000 with `--disaster`, at eb18123. It was first taken for [a bug of the product](dealer-qualifies-across-an-election.md), whose fix did not change it. A model then traced the victim's messages.

## Symptom

The simulation reported that a dealer qualified after the leader had received the evidence. The leader that proposed the key, and its runner, had received none.

## Cause

A fault cut the victim off as it sent its evidence, and restarted it. It then reached only the two replicas that another fault had cut off from the other three. One of them still acted as the leader of term 14, 183 ms after the leader of term 15 had started. The check took it for the proposer, because it still claimed to lead in the same term.

To the three replicas with a quorum, that victim was [absent for its complaint window](known-15-paused-victim.md).

## Fix

Evidence counts as received by the leader only if no replica leads in a later term when it arrives. A replica leads only after an entry of its term is committed, so the earlier leader can commit nothing that it proposes afterwards. The check of healthy members, and the one that requires the ejection, still apply.

## Test

`TestCheckCountsOnlyTheLeaderOfTheLatestTerm` fails without the fix. The seed shows the report at eb18123, but has another schedule by now. `TestCheckDetectsALeaderThatIgnoresAComplaint` is unchanged.

## Cost

None.
