# The review showed another transaction's ID

## Found by

A model that tested Keyforge against the public bug reports of other signers.

## Symptom

With another party's finalized P2SH-P2WPKH input, `transaction_id` was not that of the returned transaction.

## Cause

The ID was that of the unsigned transaction, which has no signature scripts.

## Fix

The ID covers the finalized signature scripts. The vault's signatures do not cover those, so the review says that the ID can change unless each input has only one valid script: none for native SegWit, and the push of its program for nested SegWit. A signature script on a native input is refused, since the author could remove it after the signing.

## Test

`TestTransactionIDCoversSignatureScripts` in `internal/chain/bitcoin`.

## Cost

For such a PSBT, `signature approve --expect` takes the real ID instead of the unsigned one.
