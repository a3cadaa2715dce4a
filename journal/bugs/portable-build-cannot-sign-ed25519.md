# An operator built for neither amd64 nor arm64 never signed with an Ed25519 key

## Found by

A model that tested signing.

## Symptom

Each such holder counted as a fault in every Ed25519 signature, while `key check` passed. With 11 of them in a committee, `Sign` never succeeded.

## Cause

The portable build computes no hints for Ed25519 points. Hints are optional, but the coordinator dropped a nonce without them, because a request concatenates those of all its nonces.

## Fix

The coordinator substitutes zeros. A decoder that meets a wrong hint decodes all points without hints, as released operators also do.

## Test

`TestNonceWithoutHintsJoinsAnAttempt`, which fails without the fix.

## Cost

An attempt with such a holder takes two square roots per nonce more. Not measured. No message changes.
