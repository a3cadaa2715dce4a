# One request ID signed two transactions and a message

## Found by

A model that tested the SDK and the proxy as a back end would use them.

## Symptom

A second PSBT, whose input of the vault had another index, was signed under a used request ID. So was a message.

## Cause

Every input's record had an ID that was derived from the request ID and the input's index. The request ID itself was never recorded.

## Fix

The record of the first signed input has the request ID. Its sighash covers the whole transaction. The other inputs start only once it is signed, so a used ID yields no signature and no record.

Numbering the other IDs consecutively was rejected, since they would collide with those of a back end that counts.

## Test

`TestBitcoinVaultSignsClosesAndIsRescued` in `internal/testbed/e2e`.

## Cost

A PSBT with several inputs takes the time of one more signature. A retry across the upgrade of the client adds one record.
