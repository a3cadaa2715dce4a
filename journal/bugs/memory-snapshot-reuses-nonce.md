# An operator that resumes from a memory snapshot can reuse a nonce

## Found by

A model.

## Symptom

Two different partial signatures use one nonce.

## Cause

A snapshot holds the signer's unused nonces, and can hold the state of its random source. Each process that resumes from it uses them again.

## Fix

Open, and not attempted. Do not resume an operator from a memory snapshot.

## Test

`TestSignerUsesANonceOnceAcrossAMemorySnapshot`, an expected failure.
