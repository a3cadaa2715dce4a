# Slow syncs at operators aborted every dispute

## Found by

A model that delayed the operators' syncs. No release has the bug.

## Symptom

With one member absent and 2 s per sync at the others, all five sessions of a create aborted. The reason named only the absent member.

## Cause

A justification and a transcript's receipt each wait for up to two syncs. The timeout of the justifications followed the delay of the acknowledgements, which wait for none, so it stayed at 4 s. The wait for receipts was 3.5 s.

## Fix

Both last at least 10 s. The timeout of the justifications also covers twice the duration of the runner's last such round, aborted or not, so it grows with each abort. The wait for receipts need not grow: the leader's own runner repeats one transcript, whose receipts accumulate. An abort's reason names the dealers that sent no requested justification.

## Test

`TestSlowSyncsDelayDisputedKeys` fails without the fix, at 2, 4 and 8 s per sync. `TestAbortNamesDealersWithoutJustification` covers the reason.

## Cost

A dispute that has t acknowledgements but never gets t justifications takes 10 s per runner instead of 4 s, and up to 68 s after several in a row. A key that lacks t receipts holds its session for 10 s instead of 3.5 s. Above about 4 s per sync, a session can still abort before the timeout has grown. No change of format or protocol.
