# Three rolled-back disks could block the restore

## Found by

Seed 162 of `simulate --disaster` at 677c2ec5, the first commit whose disasters can start with three old disks. A model read its log.

## Symptom

With one faulty witness, every restore refused: "two segments of term … hold different entries at ledger index 416, and too few witnesses deny either". Only the last resort remained, although the manual promises a recovery without loss. No output was wrong.

## Cause

Three replicas acknowledged a key, and returned on disks without it within 5 s. The other two had missed the key and kept running, so they vouched for the old ledger, and all five [passed the check after a start](isolated-replicas-vouch-for-old-disks.md). The read lease kept them from answering, but they still sent the segments of a new branch.

Exactly W = 4 of the 6 witnesses had the key's segment, because followers stop resending at a quorum. The other two stored the new branch. A restore needs X = 4 denials of that, and only three of the four were correct. In general, W − f correct holders are fewer than X.

## Fix

A follower signs no segment until W witnesses have confirmed its ledger since the latest election, or two peers of that Raft term lend it their lease. Rolled-back replicas always need an election, and cannot pass that check. The replica already made it for the lease.

## Test

`TestImmediateRollbackOfThreeDisksSendsNoSegment` counts 208 pieces without the fix.

## Cost

After an election, the first segment waits for one round trip to the witnesses, which starts with the election. Responses already waited for it.
