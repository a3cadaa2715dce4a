# A timeout was attributed to a signer that had not been called

## Found by

A model that checked histories of requests.

## Symptom

`spending-key enroll` timed out as a recovery ended. It exited with 1 instead of 3, and said that "the crypto.Signer has not returned".

## Cause

A read can return its result as the deadline passes. `bindSigner` then started the signer with an expired context.

## Fix

It checks the context first, and returns `ErrUnavailable` for an expired deadline without calling the signer.

## Test

`TestTimeoutBeforeTheSignerIsCalledIsUnavailability` fails without the fix.

## Cost

None.
