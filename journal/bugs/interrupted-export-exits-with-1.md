# `share export` exited with 1 when its daemon stopped during the call

## Found by

A model that tested the clients.

## Symptom

The command failed with "EOF" and exit status 1, although a repetition succeeds.

## Cause

A closed connection had no error class.

## Fix

It is `ErrUnavailable`, and so exit status 3, for every command of the control socket. A daemon that is not running still causes status 1.

## Test

`TestCallThatTheDaemonsExitInterruptsIsUnavailable` in `internal/pool/operator/control`.

## Cost

None.
