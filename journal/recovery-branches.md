# How a recovery names its branch

> **Superseded in part** by [recovery-records](recovery-records.md): the record of a recovery has a new form, and a kind without a loss.

## Problem

A restore repeats ledger indices, and the restart term was the administrator's clock. Code compared both across branches: a backup's time with a term, a second recovery's term with the first one's, and an operator's share indices with the size of another branch.

## Rules

The record of a recovery has three parts, and each has one use.

| part | use |
|---|---|
| The digest of the signed action | Names the branch. Whatever must differ between branches binds it |
| `Size` and `Root` | Name the fork. An index means the same on two branches only below every fork between them |
| `RestartTerm` | Orders branches. It is a counter, and is compared only with other terms |

- The command chooses a term above every recovery that the ledger holds, an operator returns, or a replica has pending. It uses the clock if that is higher, because a recovery at version 3 leaves no record. Otherwise it adds 2^20, which leaves room for the previous branch's elections and log indices.
- An inventory starts at the lowest fork between the ledger and any responding operator, and starts over when a returned record lowers that. If the fork is unknown, it starts at the earliest recovery. A list that grows too long that way is called incomplete.
- A backup follows a recovery if [operators report so](bugs/fast-clocks-hide-missing-backup.md), or if its record is dated later. It holds a closing only if [their inclusion proofs agree](bugs/backup-of-another-branch-deletes-closing.md).
- A returned record is on the current branch if inclusion proofs place it in one ledger with the latest recovery. [Those records are proposed first](bugs/abandoned-records-displace-confirmed-ones.md).

## Rejected

- Operators' reports of a record's branch. Only one honest operator may return a confirmed record, so no count separates it from an abandoned one.
- Omitting every record without such a proof. A revocation could return.
- Refusing a term ahead of the replica's clock. It does not help a cluster that has recorded one, and a wrong clock on a rebuilt replica would block a recovery.
- A branch in the inventory request. Operators of 36c4681 could not decode it.

## Not done

- Before version 5, the listing marks a record without that proof as abandoned only if it is also dated before the recovery. `--intact` and the choice of Raft log entries read the mark.
- Before version 5, replicas whose clocks were far ahead during a recovery still hide the backups of that interval.
- An operator does not follow a recovery whose term is below its own. That now needs a first recovery with a fast clock that none of the operators in the second one's listing has stored.
- Before version 4 no record names a fork, and an inventory covers the last 4,096 entries.
