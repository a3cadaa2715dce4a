# Holders that joined a key in a lost reshare refused its export

## Found by

A model that tested the recovery.

## Symptom

Lost reshares had replaced 11 holders, so the key [did not sign](known-11-replaced-holders-block-signing.md). After step 3, the 11 new holders also refused the export as "not in the current committee", which left 20 shares.

## Cause

An operator exported an unrecorded share alone only if the ledger lacked the key, or its own key file lacked an epoch. It took both as the only signs of an unusable generation, but cannot see what the other holders have lost.

## Fix

It exports its unrecorded shares, marked `unconfirmed`, whenever the ledger's generation yields none. The export needs the same authorization as before.

## Test

`TestHoldersThatJoinedInALostReshareExportIt` in `internal/replica/referee/inventory`, with and without the referee.

## Cost

After a recovery, an export can include shares of lost generations from operators outside the committee. Its members already exported theirs.
