# A reset deletes superseded shares of a lost key

## Found by

A model that read the share store suspected it, and another reproduced it in the operator's fixture.

## Symptom

A key was created and reshared, and a last resort lost both records. A second last resort followed before the operator's reset. After the reset, the operator had no share of the key's first generation. The same happened with a reset after a fork. If only some members had received the reshare, neither generation then had 21 shares.

## Cause

`detachSuperseded` kept only the shares from the index of the latest last resort on, and took the earlier ones for shares that the replay derives again. An earlier last resort branches at a lower index. After a fork the index is unknown, and all were deleted.

## Fix

Every superseded share becomes an unrecorded one, like every current share. The replay deletes those that the ledger holds.

## Test

`TestResetKeepsExactlyTheSupersededSharesThatTheLedgerLacks` fails without the fix, for two last resorts and for a fork.

## Cost

The replay meets no pruned generation, so [its share stayed](reset-keeps-pruned-shares.md). After a fork it still does, until the key's next reshare.
