# A daemon died when the reader of its log exited

## Found by

A model that read the code. The test reproduced it.

## Symptom

A daemon whose standard error was a pipe ended at its first log line after the reader's exit.

## Cause

Go ends a process on a broken standard stream, unless the process handles SIGPIPE.

## Fix

Daemons and the following archive handle it, so only the write fails. Other commands still end, as `| head` expects.

## Test

`TestProcessOutlivesTheReaderOfItsLog` fails without the fix.

## Cost

The log lines are lost, without a restart that would show it.
