# The proxy cut off calls at its shutdown, and reported false outages

## Found by

A model that tested the proxy as a custodian would.

## Symptom

SIGTERM closed the connection of a signature that was within its timeout, and the proxy exited with status 0. About 1% of short long polls returned 503 from a healthy cluster.

## Cause

The shutdown waited for one `--timeout` in all, although a call's timeout restarts with its progress, and is longer for ECDSA. `wait_ms` was the deadline of a context. The SDK and the replicas act on a deadline before the context's timer fires, so the proxy saw an error while its context was still alive.

## Fix

The shutdown has no timeout: each call has its own. The end of `wait_ms` cancels the context, which nothing can anticipate.

## Test

`TestShutdownFinishesACallThatProgresses` and `TestEndOfALongPollIsNoError` in `internal/tools/proxy` fail without the fix.

## Cost

A shutdown lasts as long as a large PSBT does. A second signal ends it.
