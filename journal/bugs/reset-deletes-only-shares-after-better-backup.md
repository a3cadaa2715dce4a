# A reset after a second last resort destroyed a key

## Found by

A model that tested the operators' tools on real processes, before the release of the faulty fix.

## Symptom

A last resort continued from an old backup. The pool rotated, which reshared a key at ledger index 79, and erased epoch 1. A second last resort then continued from a better backup, which had reshared that key at index 237, in epoch 1. After `operator reset`, no operator had any share.

Before the reset, `share export` said that the share was erased, although each operator stored a usable one.

## Cause

The [fix for pruned generations](reset-keeps-pruned-shares.md) deleted each unrecorded share below the index of the ledger's generation. The two indices were of different branches. The export compared the generations of the two branches, which were both 1.

## Fix

[One rule](../unrecorded-shares.md) now governs every deletion, and compares no numbers across branches. A halted operator exports all its shares of the key. `share combine` also separates the confirmed from the unconfirmed shares of one ledger index.

## Test

`TestSecondLastResortFromABetterBackupKeepsTheOnlyShares` fails without the fix, before and after the reset. The script passes.

## Cost

See the rule's entry.
