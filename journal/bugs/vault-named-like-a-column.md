# CSV output with the vault `vault id` did not read back

## Found by

A model that tested the clients, as a lead. Another reproduced it.

## Symptom

`key create --file` refused the output of `key list --csv`, and called that vault's row a differing header.

## Cause

Any row with a cell that resembles `vault_id` counted as a header. The round-trip test excluded such IDs.

## Fix

A row with a valid curve, under a header with `public_key`, is data. That covers a dry run's output, which has no keys, and files of earlier releases.

## Test

`TestWrittenVaultIDThatEqualsAColumnNameReadsBack` fails without the fix. `TestWrittenCSVRoundTrips` excludes no valid ID any more.

## Cost

None.
