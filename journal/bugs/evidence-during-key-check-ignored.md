# A dealer qualified although the leader had the evidence

## Found by

The simulation, in 1 of 600 seeds.

## Symptom

A victim's evidence reached the leader 0.8 ms before it proposed a disputed key. The cheater qualified, and was ejected only afterwards.

## Cause

The leader looks for evidence under judgment, and then checks the runner's key outside its loop. If t members had already synced their shares, it proposed the key without looking again. That check came with [the receipts](known-1-unsynced-shares-vanish.md), so no release has the bug.

## Fix

Both paths after the check go through `proposeClosing`, which waits for the verdict. A unanimous key and an abort are proposed in the step that looks for evidence.

## Test

`TestEvidenceDuringTheCheckOfADisputedKeyDisqualifies` fails without the fix.

## Cost

None.
