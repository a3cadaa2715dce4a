# `key reconcile` did not report a key that had lost its pin

## Found by

A model that read the clients.

## Symptom

If a recovery lost the reshare that had pinned a key, the command reported no difference, although three replicas could spend from that key again.

## Cause

It compared only public keys and states.

## Fix

It reports the difference `unpinned`. That needs records in JSON, because the CSV output has no such column.

## Test

`TestReconcileReportsAKeyThatIsNoLongerPinned` in `cmd/keyforge`, which edits the tenant's record instead of losing a reshare.

## Cost

None.
