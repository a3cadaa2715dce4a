# `recover --source` passed without responses, and beside a lost closing

A [later rule](fork-procedure-skips-recovery.md) has replaced the inference from listed keys, and its tests.

## Found by

A model that tested the [check of the procedure for a fork](fork-procedure-skips-recovery.md), with real processes.

## Symptom

Five rolled-back disks rejoined by themselves. The command said that the referee needs no recovery, and exited 0, if the operators were unreachable, or if the abandoned branch held only a closing. In the first case a revoked tenant then created a key.

## Cause

The check took an empty list as proof, and read neither the closings nor the keys with ledger index 0.

## Fix

From protocol version 4 it needs as many responses as a recovery, with the same overrides. Closings count like keys. Counting a key with ledger index 0 [reported false forks](source-reports-false-fork.md), and was undone.

## Test

`TestServingBranchNeedsAsManyResponsesAsARecovery`, and the case "closing" of `TestOnlyALossThatNoRecoveryExplainsIsUnrecorded`.

## Cost

A repetition with `--source` fails while fewer than a quorum of the operators respond.
