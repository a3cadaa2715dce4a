# An operator that resumes from a memory snapshot can reuse a nonce

## Found by

A model.

## Symptom

Two different partial signatures use one nonce.

## Cause

A snapshot holds the signer's unused nonces, and can hold the state of its random source. Each process that resumes from it uses them again.

## Fix

None is possible. A snapshot between the commitment and the partial signature yields two processes with one state, and the committed nonce cannot depend on anything later. Do not resume an operator from a memory snapshot.

## Test

`TestSignerThatResumesFromAMemorySnapshotReusesANonce` shows the limit.
