# A recovery at protocol version 3 undoes revocations

## Found by

A model that tested the restore.

## Symptom

A certificate that was revoked after the backup creates a key after the recovery.

## Cause

Operators retain records only from version 4. At version 3, the lost disks held the only copies of the revocation.

## Fix

**Open.** A restored ledger cannot distinguish a history with the revocation from one without it, so the record needs another copy. That needs the index of retained records, which would make the tables of this release differ from those of cb8afe3 in one cluster, and operators that store them, which those of cb8afe3 do not. A cluster that has upgraded both can select version 4, which is that fix. No other was attempted.

## Test

The expected failure `TestRevocationSurvivesARecoveryAtVersion3` in `internal/replica/referee/inventory`.

## Cost

None.
