# A create after a recovery issued the exported key again

## Found by

A model that tested the restore.

## Symptom

The vault's new key was the lost one, whose private key the tenant had just combined.

## Cause

Nothing in a descriptor told two branches apart. A session at the lost one's ledger index had its context, and so its dealings.

## Fix

From version 5, the descriptor names the ledger's latest recovery. A dealing still depends only on the epoch secret and the context. Both checkers decode the field. A key file lacks the recovery's record, so they take the value from the descriptor, which every signature binds.

## Test

`TestSessionAtTheIndexOfALostOneIssuesAnotherKey` in `internal/replica/referee/inventory`. The original script was ported to accept the tenant's loss, and at version 5 to lose one more signature, which offsets that record's ledger index; it still shows the bug at 36c4681.

The script's port runs `key reconcile --accept-loss` before it creates keys again, and still shows the bug at 36c4681.

## Cost

One byte per descriptor at version 5, and 17 after a recovery. Sessions of earlier versions are not protected.
