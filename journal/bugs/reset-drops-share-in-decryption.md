# A reset dropped a share that was being decrypted

## Found by

A model that reviewed [replaced tests](../replaced-tests.md).

## Symptom

The last resort lost a disputed key or reshare, whose share an operator was still decrypting from justifications. After `operator reset`, the operator had no unrecorded share of it, and nothing could derive one. The manual asked owners to wait.

## Cause

The reset turned stored shares into unrecorded ones, and deleted every other entry with its outcome.

## Fix

The reset moves such an outcome to a table of its own. The operator decrypts these after the ordinary ones, also across restarts, and stores unrecorded shares. A row goes whenever its unrecorded share would: when the replay derives the same share, or the ledger reshares the key. No epoch is erased while a row remains. Refusing the reset instead would keep an operator with a backlog halted for hours.

## Test

`TestDecryptionOfALostKeySurvivesAResetAndARestart` in `internal/pool/operator` fails without the fix, as does `TestDecryptionOfALostReshareYieldsNoRecordedShare`, which requires the lost share again.

## Cost

An erasure after a reset waits up to a minute for each such share. Release 0.5.0 ignores the table, so a rollback to it can still lose the share.
