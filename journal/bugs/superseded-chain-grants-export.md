# A superseded enrollment printed a useless export grant

## Found by

A model that tested the clients.

## Symptom

`authorize-export --public-key` exited with 0 for a recovery key that had never become active.

## Cause

`loadChain` took a pending chain for an active one.

## Fix

With `--public-key` and a pending chain, it asks the referee, and fails if another chain is active. It still grants if the referee is down or has no chain, because a recovery may have lost the activation.

## Test

`TestSupersededChainGrantsNoExport` in `client`.

## Cost

A host whose chain is pending waits up to 5 s for a referee that is down.
