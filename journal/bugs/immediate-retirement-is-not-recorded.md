# A recovery undid the immediate retirement of a retired operator

## Found by

A model that tested the administrators' tools.

## Symptom

An operator had completed its retirement, and its key file was then stolen. `admin retire --immediate` said "already in effect". After a recovery from a backup that preceded the reshares, the operator was retiring again, and took part in 18 of 30 signatures.

## Cause

The ledger rejected the action as a repeat. But the status came from a `CompleteRetirement`, which operators do not retain and a recovery does not reinstate.

## Fix

From protocol version 5, the ledger records an operator's first immediate retirement even if it is retired. A repetition still adds no record.

**Open** before version 5, whose replicas must reject the record alike. Repeat the command after a recovery.

## Test

`TestRecoveryKeepsTheImmediateRetirementOfARetiredOperator` fails without the fix. The same steps at version 4 are an expected failure.

## Cost

One record for each such operator. The check reads the actions since its retirement. The command is no longer harmless: after it had named 17 retired operators, a recovery that lost their reshares left 6 of 8 keys unable to sign, as for any immediate retirement of over ten holders.
