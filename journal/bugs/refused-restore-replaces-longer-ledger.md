# A refused restore replaced a longer ledger, and suggested the last resort

## Found by

A model that ran the commands of a recovery in wrong orders on real processes. No release has the bug.

## Symptom

A replica held 103 restored entries. `referee restore BACKUP` with an outdated fence was refused, but installed the backup's 45 entries, did not say that it had moved the others aside, and named `recover --accept-loss` as the way on. That then continued from 45 entries, although a new fence would have lost none. Any refusal did the same to a surviving disk.

## Cause

The restore compared its result with the data directory only if that was its source. It printed one remedy for all refusals.

## Fix

After every refusal, `recovery.FindKeptSize` compares the two ledgers by term and then by size, as the last resort does. If more than f witnesses have passed the fence, the refusal wraps `ErrOutdatedFence`, and asks only for another fence. It names the directory of the stores that it has moved.

## Test

`TestMisorderedFencesShortenNoDiskAndNameTheRemedy` and `TestRestoreRefusesAUsedOrUnsignedFence`.

## Cost

A refused restore from a backup now opens the data directory. If a table there is corrupt, the command reports that in place of the refusal, and changes nothing.
