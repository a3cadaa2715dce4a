# A streamed export fails with its replica

## Found by

The model that designed it.

## Symptom

If the replica that streams a ledger export is lost, the export fails as incomplete. A repeat succeeds.

## Cause

A stream resumes by byte offset, which only its own replica can serve. Another replica's file has another checkpoint and size.

## Fix

No [cursor](../stream-resumption.md) was needed, because an entry's line is the same on every replica. After a second without its replica, the SDK starts another export. It discards that header, checks that the written entries repeat, and stops at the first checkpoint's size.

A longer ledger may have released recovery data that the first checkpoint needs. So with that data, the SDK names the first size in `repeated_size`, and every replica writes the same lines for it. One that has deleted any of them refuses.

**Still open:** `StreamKeyFile` and `BackUpReferee` fail, because their proofs and frames depend on the checkpoint throughout.

`key export` therefore collects the file in memory and starts again, as `ExportKey` does. That does not suit the other streams, which can have gigabytes, and their output cannot be rewound.

## Test

`TestLedgerExportContinuesOnAnotherReplica` and `TestLedgerSplicerJoinsOnlyMatchingStreams`. `TestKeyExportSurvivesTheLossOfItsReplica` in `cmd/keyforge` covers `key export`. `TestExportWithRecoveryDataContinuesOnAnotherReplica` and `TestLaterReleasesDoNotChangeAnExport` cover recovery data. `TestStreamsWithoutAFailoverFailWithTheirReplica` is an expected failure.

## Cost

The written part is downloaded again, also after an outage of over a second that the first replica survives. That timeout grew fourfold each time, which [a later fix](export-failover-exceeds-timeout.md) replaced.

`key export` needs memory for the file, 68 KB per generation, and prints it only at the end.
