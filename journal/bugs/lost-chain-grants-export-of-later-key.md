# A lost chain printed a useless export grant for a later key

## Found by

A model that read the client. The test reproduced it.

## Symptom

A recovery lost the activation of a tenant's chain, and the tenant enrolled other keys. On a host that still had the lost chain, `authorize-export --public-key` exited with 0 for a key that pins the later chain. The grant did not open that pin.

## Cause

A chain that had been active was exempt from [the check for a successor](superseded-chain-grants-export.md), because lost keys pin it.

## Fix

The client asks the referee for such a chain too. If the ledger has the public key, and the lost chain refuses its pin, the grant opens the ledger's chain, or fails if that has another recovery key. In every other case, also while the referee is down, it opens the lost chain.

## Test

`TestLostChainGrantsNoExportOfAKeyThatPinsItsSuccessor` in `client` fails without the fix.

## Cost

Such a host waits up to 5 s for a referee that is down.
