# The write timeout reset an idle HTTP/2 stream

## Found by

A model's review of `write_timeout.go`.

## Symptom

A response that paused for two minutes between two writes ended with a stream error, although its caller was reading.

## Cause

Each write set a deadline and left it. On HTTP/1 an expired deadline affects only a blocked write, but on HTTP/2 it is a timer that resets the stream.

## Fix

A write clears its deadline when it returns. A flush had relied on the preceding write's deadline, so it now sets its own, as does the end of the handler for the server's last write.

## Test

`TestIdleStreamOutlastsTheWriteTimeout` fails without the fix. `TestUnreadFlushEndsAfterTheWriteTimeout` fails if only the clearing is added.

## Cost

Up to three more messages to the connection's goroutine per write and flush on HTTP/2. It was not measured.
