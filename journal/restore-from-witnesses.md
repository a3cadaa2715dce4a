# Restoring the ledger from the witnesses

## Problem

A restore used to roll the ledger back to a backup, list what the operators still had, and propose single records again. Each kind of record needed its own rollback rule, and 30 known issues remained after many fixes. With witnessed entries, a restore can instead be exact, but only if it can tell "no further segment exists" from "nobody has shown me one". [The model](witness-model.md) fixed the rules. This entry is about what it left open.

Deleting the inventory, reinstatement, record confirmation, `--intact` and the unapplied Raft log removed 13,400 lines with their tests. The reader, the choice of the ledger and the commands have about 2,000 without tests.

## The reader

| question | options | choice |
|---|---|---|
| When to verify a header | On use needs no work for segments that are never used, but keeps whatever a liar lists: 2.7 million headers per full store | On listing, once per distinct signed header. Memory then grows only with real segments |
| How often to list | Once per set repeats the whole listing at each of the many small set changes of a retirement | Once per operator, from the index at which it first became a member |
| How long to wait | 10 s per set costs that much for every set change while one member is down | 10 s per witness. Where fewer than X cover the index, until the timeout instead, because then its answer can change the result |
| A header of replaced keys | Counting its witness as absent, as designed, refuses for good if honest witnesses stored one while they lacked the authority change | It is a candidate that can block or conflict, but is never the only source of an entry. X denials drop it |
| Verifying each key again | Six times the CPU time, on one core, because a segment holds about one key | Off, as for a peer's copy. Two replicas have signed each segment |
| Fetching | One segment per round trip takes 22 hours for a million segments at 80 ms (computed) | 64 segments ahead, and another holder after 2 s |

Each reason to stop is first a reason to wait, since a late witness can deny one side of a conflict. Only the timeout turns it into a refusal, which names the witnesses by cause.

## Departures from the design

- **A refused restore keeps what it has read,** without a marker. The last resort then loses less, and needs no second reader. A surviving disk stays as it is unless the restore got further.
- **The last resort is its own fence.** Otherwise a quorum would sign twice under time pressure. Every replica sends it to all operators, [once it is recorded](bugs/overtaken-recovery-waits-ten-minutes.md).
- **Markers are hidden, not deleted,** once the ledger has their term. An interrupted peer rebuild needs them for the repetition.
- **A repetition has the same term,** because the term is the fence's. Earlier, each had a later one, and so started another Raft log. Two logs with one start must have one state, so a replica that has started that log refuses another checkpoint, and otherwise rebuilds nothing.
- **`recover` considers every disk,** also one without a marker, as long as its ledger extends two markers. A surviving disk then need not be emptied.
- **The last resort needs stopped replicas too,** even if only witnesses are lost. A running leader keeps committing, so the signed checkpoint would be stale before a quorum had signed.
- **The release of a disputed key's recovery data stays.** It shares only its name with disaster recovery.

## What real processes found

The first lossless restore passed at once. Then three tests that destroy the disks within a second of the cluster's start were refused, with all 31 stores "new". Each store had asked for its first position before a leader existed, and repeated that only after a second. Virtual-time fixtures start with five idle seconds, and never saw it. A store now also asks whenever a piece arrives. Holding back acknowledgements until then would close the gap entirely, but deadlocks: the first position is a certified checkpoint.

One recovery was rejected for good, because an `EraseEpoch` had been committed before its record. Erasures are proposed by a machine of every replica, so stopping the leader's machines had not stopped them. The one function that proposes now refuses everything but authority changes and the recovery while that is pending.

A new administrator's profile could not sign a fence, because it learns of its own appointment from the replicas. `referee fence --authority` takes an operator's file.

## Measured

On one busy 32-core machine with 31 operators, 3,000 keys and no backup, two restores took 2.8 s and 2.9 s, and `recover` 2.5 s. That is one run. Each store held 27 MB.

A restore from full stores is not measured. The index takes 24 bytes per witness and segment, so about 2 GB for 63 witnesses and six days at 4,000 keys an hour (computed).
