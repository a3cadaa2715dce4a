# A blocking signer outlasted the context

## Found by

A model that tested the clients.

## Symptom

With a `crypto.Signer` that blocks for 8 s, `Sign` ignored its 1 s context, and then blamed the referee.

## Cause

`crypto.Signer` takes no context, and ran in the calling goroutine.

## Fix

A spending or recovery key, and a certificate's key outside TLS, signs in its own goroutine, and the error names the signer. An `OfflineSigner` still waits for its person.

## Test

`TestBlockingSignerDoesNotOutlastTheContext` and `TestBlockingSignerDoesNotOutlastTheContextOfAnEnrollment` in `client`.

## Cost

One goroutine per signature. An abandoned call of the signer keeps running, and its result is discarded.
