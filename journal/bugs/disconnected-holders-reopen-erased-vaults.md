# A brief disconnection ended the wait for erased closings

## Found by

A model that tested the fix of [slow-holders-reopen-erased-vaults](slow-holders-reopen-erased-vaults.md).

## Symptom

The holders, or their proxy, restarted during that wait. The recovery continued at once, and reopened 298 of 400 vaults without shares.

## Cause

The wait counted only the operators that were connected at each poll.

## Fix

It also counts the disconnected ones.

## Test

`TestRecoveryWaitsForAHolderOfErasedClosingsThatReconnects` fails without the fix.

## Cost

An operator that stops after its first response delays a recovery from an outdated backup by up to two minutes, even with `--accept-responses`.
