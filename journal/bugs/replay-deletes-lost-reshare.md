# A replay deleted the shares of a lost reshare

## Found by

A model that tested the recovery.

## Symptom

After a recovery, a key could be rescued only from the 31 holders of a lost generation. `operator replay` on those left 20 shares, and nothing could recompute the others.

## Cause

An operator drops a key's unrecorded shares when it sees the ledger reshare that key, because the ledger's generation was then usable. A replay shows it reshares from before the backup, which prove nothing. The rewinds after `operator restore` and after an audit did the same.

## Fix

The share store records the cursor from which any rewind starts, in the same transaction, and drops unrecorded shares only for outcomes beyond it. A reconciliation clears that row.

## Test

`TestReplayKeepsTheSharesOfALostRedraw` in `internal/replica/referee/inventory`, also with a restart during the replay.

## Cost

One row. If a new reshare arrives in the batch that ends a replay, its key's unrecorded shares remain until the next reshare or erasure.
