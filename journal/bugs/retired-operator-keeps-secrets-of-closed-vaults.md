# A retired operator kept the secrets of closed vaults

## Found by

A model that tested the lifecycle of operators on real processes.

## Symptom

After its erasure was certified, a retired operator deleted 15 shares of closed vaults a minute, and kept its epoch secret meanwhile.

## Cause

It asked about 100 keys a second. A replica charged a removed operator 100 times the cost of a query, as for a request that no honest operator sends, and dropped all but the first few of each sweep.

## Fix

A retired operator pays the normal cost for the two queries of its sweep. An ejected one still pays 100 times as much, and now asks about two keys a second, which is within that budget.

## Test

`TestRemovedHolderErasesTheSharesOfManyClosedVaults` in `internal/replica/referee/closing`. Both cases fail without the fix.

## Cost

A retired operator can cause as much of that work as an active one. An ejected operator needs an hour per 7,200 closed vaults.
