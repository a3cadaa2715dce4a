# `key get --address` answered "no vault" from a restored ledger

## Found by

A model that tested the restore.

## Symptom

The lookup of a lost key's address exited with 4, although the client had to refuse that ledger.

## Cause

`FindKey` returned the error of an unpinned `GetVault` before its pinned read.

## Fix

A [pinned read follows the lookup](lookup-by-address-ignores-checkpoint.md), whatever its result.

## Test

`TestEverySDKMethodHonorsTheCheckpoint`.

## Cost

One more request for each lookup; not measured.
