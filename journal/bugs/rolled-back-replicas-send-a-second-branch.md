# Replicas on rolled-back disks sent a second branch to the witnesses, and blamed them

## Found by

A model that started all five replicas on snapshots, on real processes. No release has the bug.

## Symptom

The replicas served nothing, as intended. But `status` and every command said "fewer than 21 of the 31 witnesses have stored ledger index 54; check their disks and their logs". Ten witnesses had been offline since the snapshots, and now stored the entries that the replicas committed. With one other witness down, the restore then refused, because "the ledger may have forked", and suggested the last resort.

## Cause

The check after a start withheld checkpoint signatures and reads, but not segments. A witness whose head is beyond the ledger counted as healthy, so the only visible problem was the lack of acknowledgements.

## Fix

A follower signs no segment before it has passed that check. That delays nothing, since no checkpoint is signed before either. If more than f witnesses report heads that the ledger lacks, the refusals and `status` say that the disks were rolled back. `status` also no longer lists one refusal twice, for reads and for sessions.

## Test

`TestRolledBackReplicasSendNoSegmentAndNameTheCause`.
