# Key commands outlived their timeouts

## Found by

Two models that tested the command line and the proxy with a script in place of an HSM.

## Symptom

- Eight commands that hung during a device's outage blocked every signature of a proxy for five minutes.
- After its timeout, the children of a command kept running. An operator leaked one process per attempt.
- `signature approve --timeout 2s` ignored the timeout and a SIGTERM, and saved the approval after 12 s. The proxy's `ApproveSignatureRequest` and every `public-key` operation ignored `--timeout` too.

## Cause

A command had no context: `crypto.Signer` takes none, so the SDK only stopped waiting, and the command kept its slot. `exec.CommandContext` killed only the shell.

## Fix

Every command runs under a context. The command line opens keys through a `KeyReader`, which has its signal's context and `--timeout`. The SDK and the proxy rebind the signer to each call, and return once the command is killed.

A command gets its own process group, which is killed as a whole. That alone would have broken the documented prompt on `/dev/tty`, which only the foreground group can read. Handing the terminal over suits neither eight concurrent commands nor a pipeline. So a process with a controlling terminal leaves the command in its own group, and kills the descendants that `/proc` lists.

## Test

`TestCanceledCommandLeavesNoProcess` and `TestCommandPromptsAndIsKilledOnATerminal` in `internal/node/identity`, `TestAbandonedKeyCommandsDoNotBlockLaterSignatures` in `client`, and `TestKeyCommandEndsAtTheTimeoutAndAtASignal` in `internal/tools/cli` fail without the fix.

## Cost

`signature approve` now gives the device `--timeout` instead of five minutes, so its default, and that of `signature show`, rises from 10 s to the 30 s of `sign`. On a terminal, a process whose parent has already exited survives, as does every child on a system without `/proc`. Without a terminal, a SIGKILL of the process group of `keyforge` no longer reaches the command.
