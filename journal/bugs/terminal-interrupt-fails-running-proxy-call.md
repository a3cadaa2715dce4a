# Ctrl-C fails a proxy's call whose key command is running

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

The call ended with status 500 and `signal: interrupt`. SIGINT to the proxy alone lets it finish. Release 0.5.0 has this too.

## Cause

On a terminal, a key command stays in the foreground process group, so that it can prompt for a PIN. Ctrl-C signals that whole group.

## Fix

The proxy starts its commands with SIGINT ignored, and kills them itself at the second signal. Before, a second SIGTERM left them running. Other programs and the SDK are unchanged, because a command that ignored Ctrl-C would outlive them. A killed command can no longer restore the terminal, so its caller does, also at a timeout.

A command that installs its own handler for SIGINT still receives it.

## Test

`TestCommandOutlastsADeferredInterrupt`, `TestSecondSignalKillsTheCommandAndTheProcess` and `TestKilledPromptLeavesTheEchoOn` in `internal/node/identity` fail without their parts of the fix.

## Cost

None.
