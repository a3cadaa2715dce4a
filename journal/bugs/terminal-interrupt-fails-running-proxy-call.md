# Ctrl-C fails a proxy's call whose key command is running

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

The call ended with status 500 and `signal: interrupt`. SIGINT to the proxy alone lets it finish. Release 0.5.0 has this too.

## Cause

On a terminal, a key command stays in the foreground process group, so that it can prompt for a PIN. Ctrl-C signals that whole group.

## Fix

Not fixed, and not attempted for lack of time. A command that ignores SIGINT would survive the second Ctrl-C, and could not restore the terminal after a prompt.

## Test

`TestKnownIssueTerminalInterruptEndsACommand` in `internal/node/identity` is an expected failure.

## Cost

None.
