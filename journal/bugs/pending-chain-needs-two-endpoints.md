# A host with a pending chain needed two endpoints for every key

## Found by

A model that tested the fixes of the clients.

## Symptom

With two endpoints and one dead replica, no command returned a key, also after the enrollment was canceled.

## Cause

Since 1e71e14, two replicas had to agree that the delay had not ended.

## Fix

If only one replica responds, and shows no active chain, that suffices: an unpinned key after the delay takes three compromised replicas. Two are still needed once, to save the active chain. Dropping a canceled chain was rejected, because the host would then accept any pin.

## Test

`TestPendingChainNeedsOnlyOneEndpoint`.

## Cost

A read waits up to 1 s for a hung second endpoint.
