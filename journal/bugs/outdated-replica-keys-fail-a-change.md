# `replace-node-key` exited with 1 although a replica may have adopted the change

## Found by

A model that tested the restore.

## Symptom

The command once exited with 1 instead of 3 while replicas with outdated keys ran.

## Cause

That run left no output. Two causes were found in the code, and shown in tests:

- The SDK gave up after as many wrong certificates as it has endpoints, even if its failovers had skipped a valid replica. They do skip one whose probes fail for lack of a quorum.
- If every endpoint has a replaced key, which the change itself can cause, the error was only `ErrVerification`.

## Fix

The SDK counts distinct endpoints. An authority change that ends at a replaced key also returns `ErrUnavailable`.

## Test

`TestWrongServerIsFinalOnlyAtEveryEndpoint` and `TestAuthorityChangeIsUndecidedIfReplicasHaveReplacedKeys` fail without the fix.

## Cost

None.
