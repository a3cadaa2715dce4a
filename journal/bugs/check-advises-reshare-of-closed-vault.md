# `key check` advised a reshare of a closed vault

## Found by

A model that tested the clients, as a lead. Another reproduced it.

## Symptom

With one holder of a closed vault down, the command recommended `key reshare`, which is refused.

## Cause

The advice depended only on the number of proofs.

## Fix

The command reads the vault's state before it gives advice, and says that a closed vault is not repaired.

## Test

`TestVaultIsFoundAddressedReopenedAndClosed` fails without the fix.

## Cost

One more read, for text output with a missing holder. If it fails, the advice is omitted.
