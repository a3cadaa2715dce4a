# A request that was created again could not repeat its request ID

## Found by

A model that tested the clients after the first fixes.

## Symptom

A program lost the response of `SubmitSignatureRequest`, and repeated its whole procedure with the same request ID, vault and message. That was refused, with the advice to use a new ID.

## Cause

Each request file had a random salt, and a repetition must have the same salted digest.

## Fix

The salt derives from the tenant salt, the public key and the message or the PSBT. It cannot derive from the request ID, as that of `Sign` does, because the approvals cover it before the ID is chosen.

## Test

`TestBitcoinVaultSignsClosesAndIsRescued` in `internal/testbed/e2e`.

## Cost

A reader of the ledger can see that two requests of one key had the same content, though not which. Repeated submissions of one request already showed that.
