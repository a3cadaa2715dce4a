# When an unrecorded share may be deleted

## Problem

After `operator reset`, every share is unrecorded until the followed ledger accounts for it. It may be the only copy, and while it exists an old sharing survives each erasure, and a retired operator keeps its key file. Six fixes had each moved that boundary. The last ones [destroyed a key](bugs/reset-deletes-only-shares-after-better-backup.md), and [kept old shares](bugs/reset-keeps-first-generation-shares.md).

Branches repeat ledger indices, generations and session IDs, and the checkpoints of an abandoned branch stay certified. So none of these relates a share to a record.

## The rule

An operator deletes an unrecorded share only on evidence that its pinned checkpoint provably contains. No number of the share is compared with a number of that ledger. One of these must hold:

1. **The ledger has reshared the key since the last resort.** Both indices are of that ledger, and a threshold of its holders has dealt. All unrecorded shares of the key go.
2. **The ledger yields the same share,** by value. It is an entry again.
3. **The ledger contains the reshare that replaced the share.** The operator stores that record's leaf hash beside each superseded copy, and asks for its inclusion proof, which a replica can give after pruning. The share is then no lost one, and pruning has required a recorded backup and the members' confirmations. This counts only until the next reset, because a branch in between may have erased the successor's secrets.

Otherwise the share stays. The shares of a closed vault are the exception: four replicas certify that its tenant has given up the key, which is true on any branch.

## Every deletion

| deletion | before | now |
|---|---|---|
| `DeleteEarlierUnrecorded` | Compared the share's index with the ledger's | Removed for case 3 |
| `SetRecordedIndex` | Took the lower of two replicas' indices, from any branch. A review that ran into a second last resort could use the new branch | Case 1, with a proof. A review ends when the operator halts |
| `supersedeEntry` | Deleted all unrecorded shares unless a stored cursor showed a replay, and the copy with the entry's numbers even if the replay could not derive it | Removed for cases 1 and 3. The row of that cursor remains only for a rollback |
| `PutEntry` | Deleted the copy with the same generation, index and session ID | Case 2 |
| `detachPage`, `detachSuperseded`, `storeDetachedRecovery` | Overwrote another branch's share with the same numbers | `AddUnrecorded` adds a suffix |
| `deleteIfSuperseded` | Deleted an entry of an erasable epoch, and its key's unrecorded shares, for one replica's outcome of any branch | Needs the proof, and deletes only the entry |
| `PruneSuperseded` | Compares indices of one branch, because a reset empties that table | Unchanged |
| `DeleteClosed` | See above | Unchanged |

`TestResetsKeepBothSharesOfARepeatedReshare` and `TestReshareOfAnotherBranchDeletesNoShareOfAnErasableEpoch` fail with the earlier `PutEntry` and `deleteIfSuperseded`.

`share export` followed the same numbers. It now lists every share with another value, and a halted operator treats all its shares as unrecorded.

## Rejected

| option | reason |
|---|---|
| Only case 1 | After a last resort that lost nothing, every operator warns until each key is reshared, as in [an earlier bug](bugs/reset-keeps-pruned-shares.md) |
| Compare indices unless the last resort has `AcceptsErasedSecrets` | An operator knows only the latest last resort, and a fork has none |
| Compare indices if `Descriptor.Branch` is equal | Both sides of a fork have the same one |
| Store the share's own leaf hash | One more row for every share. The successor's is needed only for reshares that precede a backup |
| Store the pinned checkpoint with the copy | It can reach beyond the end of the restored ledger |

## Checks

`internal/replica/referee/restorer/share_lifecycle_test.go` runs real replicas and seven operators in virtual time, with random creates, redraws, rotations, backups, prunings, restarts, last resorts from any backup of any branch, and late resets. One test requires a threshold of exported shares for every key after every step. The second loses no session, and requires that no unrecorded share remains. The third returns to the latest recorded backup, with a closed vault, and requires that a rotation then erases every old secret. `-lifecycle-seeds` sets the number of seeds.

The first two pass 100 seeds each, and the third 24. The earlier code failed 2 of 20 seeds of the first, and 3 of 20 of the second. Every operator receives each outcome before a disaster, so the tests do not cover a reshare that reached only some members.

A test on real processes saw retired operators ask to keep their key files again after a last resort. In virtual time that ends within a minute, when the leader repeats the erasure's certificate, because a halt discards the previous one.

## Cost

- One row of about 35 bytes for each superseded copy, and one hash of each reshare's record. A review also looks up lost keys of generation 0, and each lookup can cost a replica an inclusion proof.
- These stay until the key's next reshare: superseded copies that 0.5.0 wrote, those of an operator that resets twice before its review, and the share of an operator that never received its pruned successor. `admin rotate-pool` ends them.
- After a fork without a last resort, case 1 counts from the first review.

## What remains

An operator outside the key's committees [applies case 1 late](bugs/former-members-keep-shares-after-reshare.md).

Case 1 does not wait for a backup or for the new members. Until they have stored the reshare, the key rests on the ledger's previous generation, as it does without any unrecorded share.

If two lost branches have reshared a key at the same generation and ledger index, operators export both sharings, and `share combine` cannot tell them apart by any field. That follows from reading, and was not run.
