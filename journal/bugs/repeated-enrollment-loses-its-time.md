# A repeated enrollment loses its time to an earlier one of the same keys

## Found by

A model that tested the fix of [rollback-past-checkpoint-file-keeps-old-chain](rollback-past-checkpoint-file-keeps-old-chain.md).

## Symptom

Through one link, profile 1 enrolled keys A, profile 2 with `checkpoint_file` keys B, and profile 3 keys A again. After one command with profile 1, profile 2 used B, and `key create` failed with "verification failed".

## Cause

Of two entries of one chain, the original applied with its earlier time, and its copy overwrote the later time beside the link.

## Fix

Two entries of one chain get the later time, when files are merged and when a copy is written. The latter covers a client that started before the repetition. An entry without a time gets none.

## Test

`TestRepeatedEnrollmentKeepsItsLatestTime` in `client` fails without either part.

## Cost

None.
