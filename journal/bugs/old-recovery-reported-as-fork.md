# `recover --source` took the loss of a version 3 recovery for a fork

A [later rule](fork-procedure-skips-recovery.md) has replaced the inference from listed keys, and its tests.

## Found by

A model that tested the [check of the procedure for a fork](fork-procedure-skips-recovery.md), with real processes. No release has the bug.

## Symptom

A recovery at protocol version 3 lost a key, and version 5 was selected later. On the healthy cluster, the command exited 1, and said to stop all replicas and to start three with empty disks.

## Cause

The check concluded from the current version and the lack of a recorded recovery that none had happened. Version 3 records none.

## Fix

It also reads the leader's Raft term. Every release restarts the log in a term of at least the Unix time, which elections never reach. That holds at version 3 too, so a cluster of that version that has never recovered now gets the check.

## Test

The cases "unrecorded recovery, upgrade" and "key at version 3" of `TestOnlyALossThatNoRecoveryExplainsIsUnrecorded`.

## Cost

The known gap after an earlier recovery also applies after one at version 3.
