# An oversize request to the proxy sometimes got a broken pipe instead of its refusal

## Found by

A model that saw `TestAmbiguousRequestIsRefusedBeforeAnyCall` fail, in 1 of 300 runs on a loaded machine.

## Symptom

The caller's write failed, and it never read the message that names the limit.

## Cause

The proxy answered from the header, and closed the connection while the caller was writing.

## Fix

It reads an oversize body of up to 1 MiB before it refuses. A larger one is still refused at once.

## Test

That test now also sends 1 MiB, which exceeds the socket's buffer, and failed in 37 of 100 runs without the fix. With it, 500 runs passed.

## Cost

None.
