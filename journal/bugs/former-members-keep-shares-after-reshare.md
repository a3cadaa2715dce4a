# Members of a lost committee keep their shares after the key's next reshare

## Found by

A model that tested the operators' reset with real processes.

## Symptom

In a pool of 50, a last resort lost two redraws of a key. After the reset, the ledger reshared that key. 15 s later, 5 operators still reported `has_unrecorded_shares`, and exported the share. One did so after `admin rotate-pool`, with epoch 1 erased everywhere.

Those were fewer than a threshold. From reading, most of a lost committee is affected in a pool of 300, so a whole old sharing can remain.

## Cause

[Case 1](../unrecorded-shares.md#the-rule) needs the reshare's outcome, and an operator's stream has only those of its own committees. `reviewUnrecorded` asks for the others, but only after a replay, a restart or an erasure. From reading, a non-member's erasure can precede the key's reshare in a rotation.

## Fix

None, and none was attempted, for lack of time. Earlier changes to the deletion of these shares have [destroyed a key](reset-deletes-only-shares-after-better-backup.md), and no time remained to test another. A periodic review would keep the rule, at one lookup per unrecorded share and period, also for keys that are lost for good.

## Test

`TestKnownIssueFormerMemberKeepsALostShareAfterAReshare` is an expected failure. It also shows that a restart deletes those shares.

## Cost

They stay until the operator's next restart or erasure.
