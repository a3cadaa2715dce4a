# A vault closed after `key reopen` had succeeded

## Found by

A model that tested the clients under latency.

## Symptom

A `key close` was interrupted while its request was delayed. `key reopen` then exited with 0 and said that the vault was open. The request arrived, and the vault closed.

## Cause

The ledger rejected the reopening of an open vault, and the SDK reported that as success. So the sequence was not used up, and the closing request, which had the same one, stayed valid.

## Fix

From version 5 the ledger records the reopening of an open vault. If the closing request arrives first, the reopening is rejected, and the command fails or cancels it. The rule changes how a record applies, so version 4 keeps the flaw, which the manual states.

## Test

`TestReopeningAnOpenVaultVoidsAClosingRequestInTransit`.

## Cost

Each `key reopen` adds a record, also a repeated one. One ledger rule changes at version 5.
