# The simulation took a lost share for the restored ledger's

## Found by

Seed 82 with `--disaster`, after a change of the fences had altered its schedule.

## Symptom

"The share of operator-new-4 does not match the commitments", 125 ms after that operator had returned from a disaster.

## Cause

The condition for convergence recognized a share by its session ID, ledger index and member index. A lost reshare and its repetition agreed in all three, so the final check ran while the operator still replayed the restored ledger. It had the valid share within 0.6 s. The product was correct.

## Fix

Convergence also requires that each honest member has finished that replay.

## Test

The seed failed without the fix, and passes with it. No Go test pins it, because any change of the schedule ends the coincidence.

## Cost

None.
