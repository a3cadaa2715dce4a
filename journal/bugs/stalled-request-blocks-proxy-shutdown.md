# A stalled caller kept the proxy from exiting

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

A caller sent part of a body. The proxy still ran 75 s after SIGTERM, with its socket closed.

## Cause

Since [an earlier fix](proxy-timeouts-end-the-wrong-thing.md), the shutdown waits for every call. `readBody` cleared the read deadline also after a failure, and a request for an unknown method had none. net/http reads the rest of such a body before it responds.

## Fix

Every request gets the deadline, and only a complete body clears it.

## Test

`TestStalledRequestDelaysTheShutdownOnlyByTheTransferTimeout` in `internal/tools/proxy` fails without the fix.

## Cost

None. Such a caller delays the exit by at most 30 s.
