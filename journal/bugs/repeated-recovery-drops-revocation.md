# A repeated recovery dropped a confirmed revocation

## Found by

A model that tested the restore.

## Symptom

A return to a longer backup was interrupted by a power failure, and step 3 was repeated. The referee then served a revoked tenant, and the listing was empty.

## Cause

The repeated command names the ledger with the records that were reinstated so far. Their new indices say nothing about the indices under which operators hold the rest, and the reinstated record of an earlier recovery made its whole branch count as restored.

## Fix

A pending recovery commits only records of reinstated kinds. So a collection disregards all such records at the end of the restored ledger: it asks from the entry before them, and looks for earlier recoveries only there. Returned records that the ledger holds are not proposed again. This needs no stored state, so it also works from a single surviving disk.

Asking from the earliest recovery ever was rejected: every later recovery would retry old rejected records, and accept signatures by long-replaced replica keys. Comparing the earlier recovery's root fails, because a shorter backup is a prefix of the longer one.

## Test

`TestRepeatedRecoveryReinstatesWhatTheInterruptedOneHadNot`, with three points of interruption.

## Cost

One read of each such trailing record, and operators return them once more; not measured. No format or protocol changes.
