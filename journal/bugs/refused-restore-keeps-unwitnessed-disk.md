# A refused restore discarded acknowledged entries for a longer, unwitnessed disk

## Found by

A model that tested the operators' tools, with the script of the same name.

## Symptom

Rolled-back replicas had committed 24 entries that nobody witnessed. A restore read two acknowledged keys and a revocation from the witnesses, refused for lack of stores, and kept the disk because that was longer. The last resort then lost all three, without its warning.

## Cause

`FindKeptSize` compared only terms and sizes, and so did the warning of `recover --accept-loss`.

## Fix

A disk of the same term stays only if it extends what was read, or if it is at least as long and has entries that it knows to be witnessed and that the restore lacks. Otherwise it is moved aside, as a shorter one is. The last resort also warns if its ledger contradicts the profile's checkpoint.

## Test

`TestRefusedRestoreKeepsALongerDiskUnlessOnlyUnwitnessedEntriesContradictIt` fails without the fix.

## Cost

None.
