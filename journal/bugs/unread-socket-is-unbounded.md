# A caller that did not read its socket escaped a replica's limits

## Found by

A model that examined [what was not bounded](../memory-bounds.md#not-bounded), in a test of the API server.

## Symptom

18,000 unread probes of one caller, on two connections, held as many goroutines and 205 MiB. Each further connection added up to 16,384, for 30 s.

## Cause

A response without a body was sent after the release of its limits. The [reset of an old refusal](closed-window-is-unbounded.md) also waits for the socket, so it did not end that refusal's goroutine.

## Fix

Every HTTP/2 response is flushed before its limits are released. It always has a header field, because Go's server otherwise does not wait. At most 4,096 resets wait, and a further one closes the connection of the oldest.

## Test

`TestReplicaBoundsTheResponsesThatWaitForASocket` fails without the fix, and with the flush alone.

## Cost

A response without a body takes one more frame. No metric counts the closed connections.
