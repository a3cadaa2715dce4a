# `recover --source` reported a fork on a healthy cluster

A [later rule](fork-procedure-skips-recovery.md) has replaced the inference from listed keys, and its tests.

## Found by

A model that tested [an earlier fix](fork-check-passes-with-loss.md) with real processes. No release has the bug.

## Symptom

All five replicas crashed under load, with intact disks, and an administrator ran `recover --from-backup` before they had rejoined. Every later `recover --source` exited with status 1, and advised emptying three data directories.

## Cause

The first listing completed the shares of the open sessions, which [then aborted](listing-reveals-offsets-of-resumed-sessions.md). Operators keep listing those keys with ledger index 0, and the check took them for another branch.

## Fix

The check ignores keys with ledger index 0 again. The command still prints them.

## Test

The case "key of an aborted session" of `TestOnlyALossThatNoRecoveryExplainsIsUnrecorded` fails without the fix.

## Cost

The command exits with status 0 if the other branch holds only keys whose records reached no operator. `TestKeyOfAnotherBranchWithoutLedgerIndexIsUnrecorded` is an expected failure. To distinguish the two cases, inventories would need session IDs, which operators of 36c4681 do not send.
