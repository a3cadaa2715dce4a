# An absent member withholds pruning

## Found by

The model that measured the size of a pruned ledger.

## Symptom

With one of 40 operators paused, ten reshares left 11.9 times the fresh size, where the target is 2.5. It lasts until that member returns or is retired, even once it is lost.

## Cause

A disputed record can prove an invalid share, but only to its recipient. So the leader prunes no such generation before each member has checked it, and lists a key's generations only in order.

## Fix

**Open.** The target and the conviction exclude each other. These options were examined on paper, and none was built:

| option | result |
|---|---|
| Keep only what convicts, like the [unused dealings](full-audit-queue-hides-a-cheat.md) | That is a signed header and a signed receipt of each of 21 dealers, about 4.5 KB per generation. A fully pruned store already takes 2.41 times the fresh size, which leaves 1% of a key per generation |
| Stop waiting once the member is lost | Time would then acquit a dealer that has cheated an absent member, which is the bug that the wait [fixed](pruning-hides-an-offense.md) |
| Serve the record from the archive | Replicas cannot read it, and no promise may depend on it |
| Prune the later generations, which lack that member | It would bound the growth after a lost member is replaced, but not the measured case, whose reshares keep the member. It changes the order of prune lists and what the outcome stream omits, so it needs a protocol version. There was no time |

## Test

`TestKnownIssueAbsentMemberWithholdsPruning` is an expected failure.

## Cost

None.
