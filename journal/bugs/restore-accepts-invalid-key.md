# A restore accepted an invalid key

## Found by

The model that [sped up the restore](../restore-speed.md).

## Symptom

`referee restore` called a backup valid that held an invalid key with two compromised replicas' signatures. `verify-backup` refused it.

## Cause

The restore made only a replica's checks, to save CPU time.

## Fix

It verifies every key, and refuses the backup with that key's ledger index. A refusal without an override would let two replicas make every later key unrestorable, so `--skip-key-verification` restores the ledger as the replicas had it. Dropping the record is impossible, because every later root covers it.

A following archive and a copy from a peer still make only a replica's checks. Nobody is there to override a refusal.

## Test

`TestRestoreRefusesAnInvalidKeyOfTwoReplicas` in `internal/replica/refereed`.

## Cost

A restore takes as long as `verify-backup`: 4.6 ms of CPU time per key instead of 0.8. Expect a million keys to meet the target of 600 s on 8 cores only with the flag; that was not measured again.
