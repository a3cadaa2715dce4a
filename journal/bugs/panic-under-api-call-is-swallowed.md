# A panic in the event loop was swallowed under an API call

## Found by

A model that injected a panic into a state machine.

## Symptom

The node logged it at debug level, and continued with half-changed state.

## Cause

The loop is a mutex, so a callback runs on the goroutine of its caller. For the API and the control socket, `net/http` recovers there.

## Fix

The loop repeats the panic, with its stack, on a new goroutine, and stays locked until the process has ended.

## Test

`TestPanicUnderAnHTTPHandlerEndsTheProcessWithItsStack` in `internal/node/eventloop`, which fails without the fix.

## Cost

One more deferred call per callback. A defect that a request reaches inside the loop now stops that node, as it does for a message.
