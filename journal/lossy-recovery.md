# What a restore must not undo

> **Superseded in part** by [confirmation-quorum](confirmation-quorum.md): the majority for which a recovery waits. Also by the fixes for [closings](bugs/known-5-closed-vault-reopens.md) and for a [replaced VRF key](bugs/known-7-vrf-key-change-during-session.md). Later also by [restore-from-witnesses](restore-from-witnesses.md) and [recovery-records](recovery-records.md): a recovery loses nothing unless it is the last resort, and reinstates no single records.

## Problem

A restore rolls the ledger back, and the manual told administrators to repeat every later change afterwards. That is too late. Scripts against real processes showed:

- A canceled spending key became active within seconds of the recovery, and signed. A replaced one signed at once.
- On rebuilt machines, a removed administrator controlled the cluster. A replaced replica key stalled the recovery, and a replaced VRF key lost the last key.
- A reopened vault closed for good, and a closed one was open with no trace.
- The list of lost keys ignored operators that were admitted after the backup, claimed to be complete, and was empty after the operators' reset. Once any tenant had enrolled, no share could be exported before the irreversible step.

Each feature had been added without asking what its loss does. So the fix had to be one mechanism, and a table with a test (`record/loss.go`).

## Getting the records back

The options were compared on paper, and only the chosen ones were built.

| option | outcome |
|---|---|
| A continuous archive alone | Shrinks the loss to a second, but only while it runs. It is built too: [archive](archive.md) |
| One guard per kind in the operators, such as the highest link of a chain | Protects signing, but not the API, the pool or the administrators. Each new kind needs another |
| A wrapper record that holds the lost entry with its certificate | The certificate may be by keys that a later lost record introduces, so the ledger cannot verify it in order |
| Administrators sign the list of returned records | They sign under the last authority, so older actions must be verified under earlier ones, in every transition |
| **The leader proposes the original entries again, in order** | Chosen. No new record kind and no new rule: a record's time is its proposer's claim, so an expired action applies, and each signature meets the authority that it met before |

The certificate is checked by the replica that receives a record, under any replica keys since the backup. Without it, one operator could have an expired or abandoned proposal applied.

An entry that two branches hold has two indices. The lower one is in the order of the later branch, because reinstated records are dense. Rejected records are tried again until a pass makes no progress, which also fits in authority changes from before version 4.

## What operators keep

Every operator keeps every reinstated record, about 1 KB with its proof, or more for a verdict. Two kinds were too many for that:

- A closing has nine records, and a tenant may close millions of vaults. Only the holders note the last one, in about 100 bytes, and it is listed instead of reinstated. An open vault is the safe state.
- All first epochs would be nine million copies in a pool of 3,000. But a reinstated `Retire` is rejected if the operators that replaced it have no epoch, so those of later admissions are kept. We assumed that every backup holds those of the genesis, until seed 105189 started a genesis operator after the backup. They are now kept too once the ledger has a key. Starting at the first recorded backup instead would miss a registration between a backup and its record.

An operator copies from one replica, that of its outcome stream. Copying from all five would survive any omission, at five times the traffic. One replica can only starve its own part of the pool, and one honest copy suffices. That was wrong: a leader can make the whole pool ask it, so operators now copy from two replicas ([version-4-review](version-4-review.md)).

The ledger's index of these records exists from version 4, because replicas of two releases compare their tables. Version 3 therefore gets only the authority changes.

The simulation found the gap between the two: a backup and a revocation at version 3, and then the selection of version 4, brought the credential back in 18 of 100 seeds. Indexing the earlier records at the selection would read the whole ledger inside one transition. Instead, the selection waits for a recorded backup, like an erasure.

## Serving nothing meanwhile

The authorization is the last record of a recovery. Until a replica's ledger holds it, the replica starts no leader's machine and passes no read barrier.

- Keeping that state in memory fails open: after the rejoin the disks count as intact, so a restart would serve. It is synced to the log store.
- Two surviving disks and one recovered replica let the other two rejoin without any authorization. So a replica passes it to its peers before its first Raft message.
- The leader waits for all operators, or for a majority after 3 s. Waiting for all would let one stop the recovery. The fastest 11 could all be liars.
- A recovery by removed administrators is rejected after the change that removed them, and the replicas stay closed until the current ones sign another.

The record cancels every running delay, since a cancellation may be the one record that reached nobody. Clock readings and closing steps are signed for the latest recovery, because sequence numbers repeat and the lost signatures are public.

Operators now reset their checkpoint on that record, which removed the step in which most of 300 owners had to run a command. The price is that three replicas with an administrator quorum can roll operators back. They could already reshare any key to themselves, and the operator keeps the shares that the new ledger lacks.

## Exports before the recovery

A pinned key needs no referee. For another key, an operator cannot tell whether its tenant has enrolled. Two replicas' word, as in normal operation, is worthless here: four have empty disks and lack every key. So all five must say that they lack it.

## Not done

The [review](restore-review.md) later added the recorded backup and the recoveries to what operators return.

- The submitting command does not wait for the operators' copies. That would block an emergency revocation while the pool is unreachable.
- Followers do not refuse to serve if the leader omitted a record. A follower can honestly have one that the leader lacks, and would stay closed for good. The listing shows such records instead.
- A member completes its last share under the latest VRF key. If that key was replaced within the half second between a key's record and its outcome, and all replicas died in the same half second, the share is wrong. The descriptor does not name its VRF key.

## An operator that misses the recovery

Seed 118713 with a lying replica, at bf1c390, cut an operator off for half a second while the replicas broadcast the record of the recovery. It took the restored ledger for a fork, stopped, and was observed as offline, although its links were healthy again. The next broadcast, 10 s later, resolved that, and with this one check disabled every key of the seed signed. It was the only violation in 20,000 seeds, of which 7,619 had a disaster.

A replica now also sends its certified actions at the start of each outcome stream. An operator that refuses a ledger starts a new stream on another replica, so it learns of the recovery within a second. We preferred that to a shorter interval, which would cost every operator for years.
