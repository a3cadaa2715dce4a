# A restore of a new cluster refuses before the stores have first positions

**Open.**

## Symptom

All replicas are lost within a few round trips of the first certification. The restore reads every acknowledged entry, but writes no marker, so only the last resort continues.

## Cause

A store proves that it lacks a segment only from its first position, which it takes from three replicas' certified checkpoints. Until then it cannot be told from a store that was emptied.

## Options

| option | why not |
|---|---|
| Acknowledge nothing before the first position | It deadlocks, because that position needs a certified checkpoint |
| Take the first received segment as the first position | A leader can send an old segment to an emptied store, which would then deny later ones that it had acknowledged |
| Start at the genesis if the key file has no epoch | A key file from before the first start can be restored beside an emptied store, with the same effect |
| Issue no key until the stores report first positions | The restore would still refuse, because it cannot prove that no key exists |

## Test

`TestKnownIssueRestoreOfANewClusterNeedsFirstPositions` is an expected failure. It also requires that the last resort keeps the key.
