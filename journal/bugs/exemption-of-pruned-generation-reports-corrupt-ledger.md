# An exemption of a pruned generation reported a corrupt ledger

## Found by

A model that tested the lifecycle of operators on real processes.

## Symptom

A key moved, and its generation was pruned, while the administrators signed `exempt-keys`. The submission failed with "inconsistent ledger", and `status` advised emptying the healthy leader's disk.

## Cause

The transition accepts a pruned generation, but two checks before the proposal read its row as one that must exist.

## Fix

The three readers of exempt generations share `findExemptGeneration`, which returns nil for a listed one. It reads the listing after the row, so pruning between the reads is harmless.

The other readers of sessions, closed sessions and key records were read too. Those that require the row name a current generation, generation 0 or an open session, or belong to pruning itself. The rest go through getters that return `ErrPruned`, which the status never counts as damage. One of them, the repair planner, logged an error and counted a failed repair for a queued generation that had been pruned. It now skips that generation like any superseded one; no test covers this.

## Test

`TestExemptionOfAPrunedGenerationIsAccepted` in `internal/replica/referee/pruning`.

## Cost

None. No transition changes its result.
