# A replacement that was in effect exited with 1

## Found by

`TestExitStatusMatchesTheLedger`, whose case `replace-twin` failed once on a loaded machine.

## Symptom

Of two concurrent `spending-key enroll` with the same new key, the second failed with "link … is not bound to link …".

## Cause

Both links named the same [predecessor](../link-bindings.md), so the ledger refused the second. The SDK accepted the other link only if its sequence was at least as high. It is lower if its command has signed in an earlier second.

## Fix

A replacement succeeds if any link after its predecessor has its key and policy.

## Test

`TestReplacementSucceedsIfAnEqualLinkWithALowerSequencePrecedesIt` fails without the fix, with that message.

## Cost

One more read after a refusal.
