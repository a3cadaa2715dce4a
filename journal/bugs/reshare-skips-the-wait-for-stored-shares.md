# A reshare let a create succeed without stored shares

## Found by

A model that tested [the wait for stored shares](../stored-shares.md), with the script `reshare-skips-the-wait-for-stored-shares`. No release had that wait.

## Symptom

Eleven members stored a new key late, so its create failed. After a reshare, the repeated create succeeded at once. The last resort then lost the key, and only 20 operators exported a share.

## Cause

The API server waited only for vaults with one generation. It assumed that a reshare implies 21 stored shares, but a dealer can take its share from a lookup, which it does not store.

## Fix

Creates and reads wait for the first generation of a reshared key too. A member that has left the committee answers a query from its superseded share.

That wait ends once a recorded backup contains the key. The first members then delete their superseded shares and may leave the pool, so a replica that has missed their receipts would otherwise refuse a repeated create for good.

## Test

`TestResharedKeyWaitsForItsFirstSharesUntilABackupContainsIt` and `TestFormerMemberSendsAReceiptOnlyForASupersededShareThatItKeeps` fail without the fix.

The script expects the first create to fail, which [lookaheads](replaying-member-blocks-creates.md) now prevent. It passes unchanged on a build without those, and on the real programs in a copy that accepts either result of that create.

## Cost

A request that shows a reshared key reads one more row. If too few first members ever send a receipt, a repeated create fails until the next recorded backup, although the key signs.
