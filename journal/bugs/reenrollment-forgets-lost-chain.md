# A repeated enrollment ended the check of a lost chain

## Found by

A model that tested the fixes of the clients.

## Symptom

A recovery lost an activation, and the tenant repeated its enrollment. During the new delay, the same host enrolled other keys without `--abandon-lost-chain`. A key that a lost reshare had pinned no longer signed.

## Cause

The enrollment saved the referee's pending chain without `WasActive`.

## Fix

It keeps `WasActive` for the same link 0.

Since the leader [waits for the activation's retention](lost-pin-freezes-recorded-key.md), the reported steps no longer freeze the key: at versions 4 and 5, the reshare is refused and the key signs. The client's check stays, because nothing else protects the open cases of that bug.

## Test

`TestRepeatedEnrollmentKeepsTheCheckOfALostChain` in `client` fails without the fix.

## Cost

None.
