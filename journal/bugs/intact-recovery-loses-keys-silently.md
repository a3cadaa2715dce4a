# `recover --intact` could lose keys and records silently

## Found by

Models that reviewed the recovery.

## Symptom

With `--accept-loss`, the referee continued from rolled-back disks and suspended no creates, so a vault could get a second key. Without it, the command accepted disks that lacked only signatures, closing requests or reopenings.

## Cause

The override skipped the whole check, because reports from an earlier recovery looked like lost writes. The ledger does not record this kind of recovery. Operators reported only keys and retained records.

## Fix

The check always runs, and ignores [abandoned entries](second-recovery-drops-logged-key.md). `--accept-loss` overrides only what an earlier recovery can explain: the profile's checkpoint, and before protocol version 5 the operators' reports. For any other loss the administrators use `--from-backup`, which keeps the surviving disks and suspends creates.

From version 5, operators report the size of their certified checkpoint, which follows every kind of record within about 2 s. The listing takes the (f + 1)th largest.

Still open: nothing reveals a lost write that has reached no operator, nor before version 5 one that is neither a key nor retained.

## Test

`TestRecoverRefusesRolledBackDisksAsIntact` and `TestListingReportsTheSizeThatHonestOperatorsHaveSeen`. `TestListingRevealsALostReopeningThatNoOperatorHasSeen` is expected to fail.

## Cost

If a power loss left a session's opening only in the Raft logs, one member can give its key a false index. The administrators then need `--from-backup`, and so five running replicas.
