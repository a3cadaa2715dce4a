# `ledger export` did not fail over after two link outages

## Found by

A model that tested [the failover](known-30-export-fails-with-its-replica.md).

## Symptom

After two outages of the client's link, the loss of the serving replica ended the export as incomplete, although four replicas served.

## Cause

The SDK did not distinguish an outage from a lost replica. Each one multiplied the timeout of a resumption by four, and 16 s exceeds the command's progress timeout of 10 s.

## Fix

The timeout starts only once any replica answers a status request, and grows from 1 s to at most 3 s. After an outage, the stream therefore resumes at its offset.

A reset after progress would still fail after two outages during the repeated part. A lower limit alone would restart the export at every longer outage.

## Test

`TestLedgerExportFailsOverAfterLinkOutages` fails without the fix.

## Cost

A status request per resumption. If only the serving replica is unreachable for over 3 s, the written part is always downloaded again.
