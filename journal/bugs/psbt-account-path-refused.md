# A watch-only wallet's PSBT was refused

## Found by

A model that tested Keyforge against the public bug reports of other signers.

## Symptom

A wallet that had imported only the xpub wrote `m/84'/0'/0'/0/2`, and the vault did not recognize its input.

## Cause

The whole path was derived from the vault's key.

## Fix

Everything up to the last hardened index is ignored. The script must still be that of the remaining path.

## Test

`TestAccountPathBeforeTheVaultsPathIsIgnored` in `internal/chain/bitcoin`.

## Cost

None.
