# A key does not sign if its lost reshares replaced eleven removed holders

## Found by

A known limit of 36c4681, which a model that tested the restore reproduced.

## Symptom

Eleven holders are ejected or immediately retired after the backup, and the key is reshared. After a restore, signing fails with "20 holders of the key are reachable, a signature needs 21".

## Cause

The recovery reinstates the removals, but not the reshares. The ledger's generation then has 20 permitted holders.

## Fix

Open: the key does not sign. Its funds can be moved, because [every holder of the lost generation exports it](new-holders-refuse-export-of-lost-reshare.md). An archive that holds the reshares avoids the case. Two ways to sign were examined, and neither was implemented:

- **With the ledger's generation.** Twenty shares neither sign nor reshare at a threshold of 21, so a removed holder must take part. Its key file was stolen or lost, or it cheated. That would undo a confirmed removal, and still fail for a lost file.
- **With the lost generation.** The ledger would have to adopt it. Operators store their shares, but not the transcripts, which were only on the lost disks. Without them no member can derive its share from the ledger and its key file, and no replay can verify the key. Retaining them would store every reshare's transcript at its holders, and need a record that imports a session of another branch. That is possible, but it is a new protocol.

## Test

`TestKeySignsAfterTheLossOfItsHolderReplacements` in `internal/replica/referee/inventory` is an expected failure. `TestHoldersThatJoinedInALostReshareExportIt` checks the export.

## Cost

The tenant must export the key and move its funds.
