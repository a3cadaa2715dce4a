# A key_wrap_command outlived keyforge

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

Without a terminal, `timeout` needed SIGKILL to end an `operator init` whose `key_wrap_command` hung, and the command ran on.

## Cause

[An earlier fix](key-commands-outlive-their-timeouts.md) gave commands their own process group, which the signals for keyforge's group miss. `KeyWrapper` passed a context that nothing cancels.

## Fix

`KeyWrapper` kills its running command at SIGINT or SIGTERM. That covers the daemons too, whose operations on a key file have no context.

## Test

`TestWrapCommandsEndAtSIGTERM` in `internal/node/identity` fails without the fix.

## Cost

A daemon that is stopped while it wraps its key file leaves the previous file, as after a crash. A command that starts after the signal runs until its timeout or a second signal.
