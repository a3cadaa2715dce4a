# Some calls believed a restored ledger

## Found by

A model that tested the clients, and one that tested the restore.

## Symptom

A lookup by address or public key answered "not found" for a lost key. Vault states, sessions, key checks and spending keys also came from a ledger that the client had to refuse.

## Cause

Their requests have no pin, and the audit resolved its vault before it read the pin.

## Fix

The SDK follows each of them, and each refusal of a signature or export, with a pinned `ListVerdicts` that selects no verdict. Earlier replicas serve that too. The calls that stop a leaked key or diagnose a restore work on any ledger, and so does a signature or export of a cached key that survived.

## Test

`TestEverySDKMethodHonorsTheCheckpoint` in `internal/replica/apiserver`. A new method without a case fails it.

## Cost

One more request for each of those calls; not measured. A successful `Sign` makes none.
