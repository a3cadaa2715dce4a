# A recovery reopened a closed vault

## Found by

A model that tested the restore.

## Symptom

A vault that was closed after the backup was open and signed. If its holders had emptied their data directories, the closing was not even listed, and the list was "complete".

## Cause

Only holders kept a note of a closing, without its certificate, and only if they already had the share. On an empty disk, the retained records arrive before the shares.

## Fix

Every operator keeps the certified last step until a recorded backup covers it, and returns it like a revocation. One copy suffices to list it. An operator that is behind also keeps the note, and a note with too few reports makes the list incomplete. The closings have their own key prefix, because a replica of 36c4681 stops reading an operator's records at an unknown kind, and a rolled-back operator would return them.

From version 5, the ledger accepts a last step without the earlier records, unless it has ended that closing itself. Honest replicas sign that step only after all others, so the rule changes nothing without a restore. The signatures bind the latest recovery, so a closing that one recovery has lost is void afterwards: its tenant may use the vault again. If the backup has an open reshare of the vault, the leader aborts that first.

A record that wraps the entry and its certificate was rejected: it would stay valid after the recovery, and its certificate can be by later keys.

**Open before version 5,** whose rules need the nine original records. The closing is listed there.

## Test

`closing_test.go` in `internal/replica/referee/inventory`, of which seven tests were seen to fail without the fix, and `lost_closing_test.go` in `internal/replica/ledger`. `TestClosedVaultStaysClosedAtVersion4` is an expected failure. Both scripts pass.

## Cost

About 1 KB for each closing on every operator, until a [recorded backup](unrecorded-backlog-grows.md) covers it. A recovery commits one record for each. Three compromised replicas can now close a vault with a record that the others accept, where they needed a ledger of their own.
