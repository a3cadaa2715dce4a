# A signature request with `message` and `Message` had two readings

## Found by

A model that tested Keyforge as a custodian would.

## Symptom

A policy service read one message, and the proxy approved the other.

## Cause

`encoding/json` ignores the case of names and keeps the last of repeated ones. `wire.DecodeJSON` refused only unknown fields.

## Fix

`wire.DecodeJSON` also refuses a repeated name, a name that is not lowercase ASCII or has an escape, and invalid UTF-8. A walk over the types that it decodes found only lowercase names. That covers requests, proposals, join requests, the genesis with its proposal and approvals, key files, archive heads and recovery data. `share combine` applies the same check to shares and to `--key`.

Evidence, key and ledger files, the proxy's requests and the API were already strict. The list of `key reconcile` stays tolerant, because it may come from a tenant's database, and nobody approves it.

## Test

`TestRequestFileHasOneReading` and `TestDecodeJSONAcceptsOneValueWithKnownFields` fail without the fix. The second had relied on a capitalized name, and now refuses it.

## Cost

A file whose names someone has capitalized by hand is refused. No release wrote one.
