# Printing a `Client` showed its private key

## Found by

A model that read the SDK.

## Symptom

`fmt.Printf("%+v", client)` printed the TLS private key, as did `slog`'s text handler. An `Enrollment` printed its spending keys.

## Cause

`Client` held the key in two interface fields, and `Enrollment` had no formatting method.

## Fix

`Client` holds the key once, in a closure. A `Format` method would not suffice, because `fmt` calls none for an unexported field, or for `%p` and `%w`. `Enrollment` has `Format` and `LogValue`, like `Config`. No other exported type of `client` or `verify` has a field for a private key.

`Config` and `Enrollment` still print their keys where `fmt` calls no method. An opaque key type in `LoadProfile` would break programs that assert `ed25519.PrivateKey`.

## Test

`TestNoExportedTypePrintsAPrivateKey`, with every verb and both `slog` handlers.

## Cost

None.
