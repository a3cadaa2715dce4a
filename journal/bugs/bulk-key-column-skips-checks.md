# A column named `public_key` turned off the checks of vault IDs

## Found by

A model that tested the clients.

## Symptom

In a migration list with another custodian's keys, the rows `NULL` and `Total` got keys. An ID with an invisible character stopped each run in the middle of the file.

## Cause

A row with any hexadecimal key counted as Keyforge's own output, which must read back whatever its vault IDs are.

## Fix

Before it creates any key, the command reads each vault that only this rule would accept, and refuses the file if one has no key. `--dry-run` contacts no replica, so it names those lines in a note. Requiring Keyforge's header would not cover the output of another cluster.

## Test

`TestKeyColumnExemptsOnlyExistingVaultsFromTheChecksOfABulkFile` in `cmd/keyforge` fails without the fix.

## Cost

One read for each such line. A lost vault with such an ID must be created again as an argument.
