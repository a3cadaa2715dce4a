# A closed and erased key could be exported from the holders of a lost redraw

## Found by

A model that tested the recovery.

## Symptom

A recovery lost a key's redraw, the tenant closed the vault, and the pool rotated twice. 23 operators still exported the lost generation, and `share combine` yielded the private key.

## Cause

Those operators are outside the ledger's committee. They asked for the proof of a closing only for recorded shares, and re-encrypted unrecorded ones before each erasure.

## Fix

The sweep for closed keys includes unrecorded shares, and an operator that has any erases an epoch only after that sweep. A proof deletes them under the same condition as a recorded share.

## Test

`TestRotationErasesTheLostRedrawOfAClosedVault` in `internal/replica/referee/inventory`.

## Cost

Such an operator's erasure waits one second for each 100 unrecorded shares. A query has no negative response, so a share whose proof is lost survives until the next erasure.
