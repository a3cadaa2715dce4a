# What an empty, new or silent party confirms

## Problem

An empty store reported the head 0, and every ledger contains that. It then took its first position from whatever ledger it had confirmed. A ledger without a witness set asked nobody. So rolled-back replicas [issued a second key](bugs/emptied-stores-confirm-rolled-back-replicas.md), and [disks from before the upgrade](bugs/disks-from-before-the-upgrade-serve-stale-reads.md) served a revoked tenant.

Refusing empty stores alone deadlocks. A store learns its first position from replicas, and those need the stores' confirmation. Every store is empty in a new cluster, at the upgrade, and after some last resorts.

## Options

| option | result |
|---|---|
| Only stores with a first position count | No cluster starts. One election after the loss of 11 stores stops the referee for good |
| Empty stores count if no witness contradicts the ledger, and n − W + 1 others confirm it | Resumes after a restart with up to 20 of 31 empty stores. But 10 liars beside 11 empty stores confirm any rollback, and so do 11 stale stores if the others are slow. Rejected on paper |
| The operator's pinned checkpoint replaces the head | It is synced late, and covers no revocation that the operator has not read. So it can refute a ledger, and never confirm one. It is used for that |
| A second copy of the head in the data directory | Exact only with a second sync before each acknowledgement, which [the store](witness-store.md) had rejected. A lost machine loses both copies. Not built |
| **Three replica processes that have had a confirmed ledger stand in for the first positions** | Chosen. Three replicas sign each checkpoint, and a running process is not rolled back with a disk |

The replicas' evidence only lets empty stores complete a quorum of W consistent reports. So the check never passes where it failed before.

A first draft kept the flow of a new cluster, and exempted replicas without a stored witnessed size. A replica that rejoins with an empty disk has none either. And a power loss between the first acknowledgement and the first positions would have needed the last resort. Instead, the first segment of each term waits for X first positions. They are certified checkpoints of the entries that need no witness. [An earlier entry](restore-from-witnesses.md#what-real-processes-found) had called that a deadlock, because it asked for a checkpoint of the whole ledger.

## Every quorum

| quorum | an empty or new party | a former or silent one |
|---|---|---|
| The check after a start, and after an election | Counts toward W and not toward X, unless its operator's checkpoint refutes the ledger | Only members of the sets from the witnessed size on count. A ledger without a set asks that of its upgrade |
| The read lease | Counts once that check has passed. A replica that has seen f + 1 fences repeats the check | Its report expires after 10 s |
| Two peers that lend their check or lease | Each has passed the same check | |
| A first position | Comes only from replicas that were confirmed since the election | Needs three responses |
| Acknowledgements | Count, because the piece is stored. The first of a term wait for X first positions | |
| Denials in a restore | None before the first position | None |
| Operators that may know of a last resort | Counts only with a pinned checkpoint, or a store that covers the ledger's end | [A majority must respond](bugs/restore-trusts-silent-operators.md) |
| The last resort's backup check | [Reports its oldest secret](bugs/restore-trusts-silent-operators.md) | Did not count before either |
| `status` | Healthy, because it can store. A problem names the empty stores once they block the check | |

Two further faults showed on the way. A store with a first position and no segment reported the head 0, and now reports that position. And the first position was the largest of three checkpoints, which one replica could take from an abandoned branch. As a head, that would have contradicted the true ledger, so it is now the median.

## Checks

`witnessmodel/start_test.go` has three correct witnesses and a liar, three entries, one rollback to any size, restarts, elections and any number of emptied stores. It visits 340,807 states, of which 72,864 have a ledger without an acknowledged entry, and none serves it. Without the rule for empty stores, which is the design of 0.5.0, it fails after 43,149 states, and without that for ledgers before the upgrade after 1,530. Removing any of five other rules fails too. The model assumes that each operator has pinned the first acknowledged entry.

The simulation empties most stores beside absent ones during a rollback, and starts three seeds in 19 with an upgrade. Both faults yield a stale read without the fix. With it, seeds 1 to 1,700 pass, except that seed 1353 destroyed the disks before its upgrade was committed, where a restore must refuse. An early disaster now waits for the upgrade. That seed and 95 further disasters with an upgrade pass.

## Cost

- **Availability.** If three replicas restart while fewer than X stores have a first position, the referee waits for the stores or for the last resort. Before, it resumed. No node can tell that state from the rollback. It occurred 10 times in seeds 1 to 1,700, whose faults empty stores and restart replicas within the same 30 s. The simulation now returns the deleted stores there, and only while fewer than three replicas have a confirmed ledger.
- A ledger of version 5 or earlier serves reads and backups only with a quorum of witnesses, which its selection needed anyway.
- The first acknowledgement of a new cluster takes 10 message delays instead of 3, in virtual time. Later segments take the same steps as before, and their rate was not measured again.
- A head report has 86 bytes instead of 51. No stored format has changed.

## What remains

- Disks from before the first witnessed entry of a term pass if W witnesses lie, or have lost their stores and every later checkpoint. Those see exactly a new cluster (`TestKnownIssueOperatorsWithoutBothDirectoriesConfirmDisksFromBeforeWitnessing`). One certified checkpoint could refute the ledger, but it may arrive last, and after a last resort one liar could replay an abandoned one forever.
- Three replicas that resume from memory snapshots, or two stale ones and a compromised one, pass as running replicas. That matters only while more than n − X stores are empty.
- A store that is emptied during a recovery forgets the fence. Lost machines that have never heard of that fence can give it a first position, so it still counts among the f.
