# A running retired operator delayed a recovery by two minutes

## Found by

A model that tested the fix of [slow-holders-reopen-erased-vaults](slow-holders-reopen-erased-vaults.md), which had caused it.

## Symptom

A recovery from an outdated backup took 120 s instead of 1 s, although every operator responded.

## Cause

An empty replica asks all operators of the genesis, including a retired one. Once it has copied the ledger, it requests the erased closings only from the pool, but it waited for every operator that had ever responded.

## Fix

It waits only for the operators that it asks.

## Test

`TestRecoveryDoesNotAwaitErasedClosingsOfARetiredOperator` fails without the fix.

## Cost

None.
