# Disks from before the upgrade served stale reads

## Found by

A model that tested the upgrade from 0.4.0 to 0.5.0 on real processes.

## Symptom

Three replicas started on copies from step 4 of the upgrade, and two with empty disks. They denied a key and served a revoked tenant, beside 31 witnesses that held the later entries.

## Cause

A ledger without a witness set skipped the check after a start, and had a lease without end.

## Fix

Such a ledger asks the operators that its selection would make witnesses, for the check and for the lease. It must also contain their pinned checkpoints, because an older copy may name operators that never became witnesses. It signs no checkpoint before that check.

## Test

`TestDisksFromBeforeAnUpgradeServeNothing` covers versions 5 and 6, with intact and emptied stores. It and the simulation's `TestDisksFromBeforeTheUpgradeAnswerNothingAndLoseNoKey` fail without the fix.

The script was ported to select version 7. It passes from 0.5.0, and from 0.4.0 without its wait for the operators in step 2, since `previous_program` supports one release. The tests of stored clusters used to read a ledger of version 5 or earlier without operators, and now start them first.

## Cost

In step 4 of an upgrade from 0.4.0 or earlier, reads and backups need a quorum of witnesses.
