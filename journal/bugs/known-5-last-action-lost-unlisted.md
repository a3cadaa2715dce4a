# An acknowledged action was lost, and not listed

## Found by

A model that tested the restore.

## Symptom

`admin retire` succeeded while no operator was connected. After a recovery the operator was active, and the list was "complete".

## Cause

Only revocations waited for the operators to store their record.

## Fix

Every administrator action and admission waits for that [quorum](../confirmation-quorum.md), and otherwise exits with status 3. A record that no operator has stored has no copy from which a recovery could list it, so [verdicts wait too](verdict-lost-unlisted.md).

## Test

`TestActionThatRevokesNothingIsConfirmedOnlyOnceItIsRetained` in `internal/replica/apiserver`. The script expects the retirement to succeed. Its port accepts status 3.

## Cost

Each action waits for a sync of the operators; that was not measured. While too few are reachable, an action takes effect but exits with status 3, and a rejection is reported only at the timeout.
