# A confirmation survives a recovery

> **Superseded in part** by [witness-writing](witness-writing.md) and [restore-from-witnesses](restore-from-witnesses.md): operators confirm no action, because every entry is witnessed before it is acknowledged.

## Problem

A revocation was confirmed by a majority of the operators that were not lost, and a recovery waited for a majority of the pool that its backup showed. In a pool of 31, two sets of 16 share one operator, which may lie or have an empty disk. With lost operators, or admissions after the backup, they shared none. With the whole pool lost, zero operators confirmed.

## Decision

The bound is f = n − t = 10 operators that lie, have lost or rolled back their data directory, or were removed after the backup. For a pool of N active operators, both counts are

    q(N) = ⌊(N + f) / 2⌋ + 1

so confirmations + responses − N ≥ f + 1. That is 21 of 31, 28 of 45 and 156 of 300. Certified records cannot be forged, so one honest copy suffices.

| what changes the pool | rule | why |
|---|---|---|
| Lost operators | They count on both sides | The backup and the lost ledger can disagree on who is lost, and a lost operator can return without the record |
| Admissions after the backup | A confirmation needs the quorum of each pool since the latest recorded backup, or since the genesis. A recovery needs that of the restored pool, and that of the pool with the returned admissions | A recovery may never learn of an admission, and then refuses that operator's link. Admissions after the confirmation would dilute the responses |
| Admitted operators that have never started | They count on neither side. In the row above, an admission takes effect with the first epoch | They [blocked every confirmation](bugs/large-admission-blocks-confirmations.md) |
| Removals after the backup | A recovery still needs the quorum of the restored pool's size, from the operators that remain, or all of those if they are fewer | A removed operator may have held the record. If the removal is lost too, that operator responds like an empty disk, which is why the bound includes it |
| A restored ledger of version 3 | Until a response shows version 4, the recovery waits for f + 1 operators, and a connected one that is silent for 3 s counts | Earlier releases do not respond. One of those is honest, but may have missed the selection. Both q(N) and N − q(N) + 1 stopped the recovery of the archived clusters of versions 2 and 3 |

The guarantee covers a restore of the latest recorded backup or a longer ledger, if that has version 4. It assumes an honest leader during the recovery; the listing shows what a faulty one omits.

## The override

A recovery below its quorum waits. `referee recover --accept-responses COUNT` signs a recovery that continues with that many responses, and its description says what may return. It is recorded with the recovery.

The count is encoded in the list of intact replicas, which a lossy recovery left empty. A new field or action would have needed protocol version 5, and left a version 4 cluster with too few operators unable to recover. A second, unrecorded authorization would have needed its own storage and its own notice between replicas. A replica of 36c4681 refuses the request, and its CLI describes the proposal without the override, so every signer needs this release.

## Rejected

| option | reason |
|---|---|
| All but 10 operators confirm, and any 21 respond | It needs no rule for admissions, but 11 offline operators of 300 would fail every enrollment |
| Discounting lost operators above a floor of 21 | 21 confirmations of 300 share nothing with 151 responses |
| The recovery checks every pool, and a confirmation only the current one | The recovery cannot check a pool whose admissions it lacks |

## Cost

A revocation or enrollment exits with status 3, and a recovery waits, once 11 of 31 or 145 of 300 operators are unreachable, against 16 and 150. Operators that are gone for good must be retired. A confirmation by a leader of 36c4681 has the old count. The latency was not measured.
