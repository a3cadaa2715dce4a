# A client without a checkpoint got a second key for a lost vault

## Found by

A model that tested the restore.

## Symptom

The archive lacked the last key. After the recovery, `key create` for that vault returned another key, with exit status 0.

## Cause

The restored ledger cannot tell a lost vault from a new one. Only a client's checkpoint guarded against that, and only if it covered a lost record.

## Fix

From protocol version 5, the record of a recovery suspends the creates of every tenant that the ledger knows. A tenant ends that with record 60, which its certificate's key signs for a checkpoint that holds the latest recovery. `ResetCheckpoint` sends it, so the documented step 4 is unchanged.

Rejected: refusing single vaults. Operators report public keys without proof, and an incomplete list would let a vault through.

**Open before version 5** (`second-key-before-version-5`). Replicas of version 4 cannot decode the record, and a refusal that nothing durable can lift would end all creates.

## Test

`TestRecoverySuspendsCreatesUntilTheTenantAcceptsItsLoss`, and the expected failure `TestLostVaultGetsNoSecondKeyAtVersion4`, in `internal/replica/referee/inventory`. The script deletes checkpoint files instead of running step 4, and expects the create to succeed. Its port accepts the suspension.

## Cost

After a recovery, every tenant must act before it creates keys, even one that lost nothing. Deleting the checkpoint file no longer suffices. One record kind, table and API method.
