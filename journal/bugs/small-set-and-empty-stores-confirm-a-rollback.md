# A small set and eleven empty stores confirmed disks from before the upgrade

## Found by

A model that tested the upgrade from 0.5.0 on real processes.

## Symptom

The witness set of 0.5.0 had shrunk to ten operators, which were down while the other 21 witnessed the selection and a key. The replicas then started on copies from before the upgrade, 11 of the 21 had new disks, and the ten returned. The referee denied the key, committed a second selection, and gave the vault a second key.

## Cause

[An earlier fix](selection-commits-on-unconfirmed-ledger.md) required W consistent heads of the selection's set, which empty stores count toward. It still required X [stores with a first position](../emptied-witness-stores.md) only of the small set.

## Fix

Both counts apply to the selection's set, and the refusal names its empty stores. A ledger of version 5 or earlier needs no such stores, as before, because its replicas have no witnessed segment.

## Test

`TestSmallSetAndEmptyStoresConfirmNoLedgerThatAwaitsTheUpgrade` serves a read without the fix. The script passes.

## Cost

In step 4 of an upgrade, restarted replicas with a small set serve reads and take the selection only once X stores of the full set have a first position. A stuck cluster's selection needed that already.
