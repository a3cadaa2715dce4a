# `fmt` prints a private key where it calls no method

## Found by

A model that tested the clients.

## Symptom

With `%p` or `%w`, or in an unexported field, a `Config` or an `Enrollment` printed its keys.

## Cause

`fmt` then reads the fields by reflection.

## Fix

`LoadProfile` keeps the key in a closure. **Open** for a raw key that the caller assigns to an exported field: no code of the SDK runs between that assignment and the printing, so only removing the fields would help, which breaks every such program.

## Test

`TestLoadedProfileNeverPrintsItsPrivateKey`, and the expected failure `TestKnownIssueAssignedPrivateKeyIsPrinted`, in `client`.

## Cost

The loaded `Certificate.PrivateKey` is a `crypto.Signer`, and no longer an `ed25519.PrivateKey`.
