# A full audit queue hid a cheat

## Found by

The model that wrote [the earlier fix](received-cheat-is-lost.md), and models that tested it. Cases 2 to 4 were leads from reading, which tests in virtual time confirmed.

## Symptom

The dealer of an invalid share in an [unused dealing](../../docs/protocol.md#unused-dealings) stayed in the pool:

1. 512 dealings had waited for its victim for 30 s, as after about a hundred reshares that keep an absent member.
2. Under load, a separate worker had forwarded 128 dealings for that victim.
3. The holder restarted within 2 s of the session and later lost its disk, or the three holders lost their disks one after another.
4. It sent two replicas different late dealings, and all members crashed within 5 s after they had audited the first.

## Cause

1. Every stored audit was also in memory, so the queue had a limit.
2. The worker's budget assumed that the draw soon skips an absent member, which a reshare does not.
3. A dealing was copied once, by a timer.
4. A member responded, and so let the replica delete the dealing, before the header was on its disk.

## Fix

1. The rows on disk are now the queue. A replica holds 512 audits per member in memory, and only counts the others. When a member has worked those off, the replica scans the rows for more. The format is unchanged, so 0.5.0 still reads it. The timer that closed a full queue is gone.

   The earlier attempt had argued that no design with bounded resources keeps every dealing. That holds for a constant bound. But a replica stores at most one dealing per dealer and session, so the store grows no faster than the ledger does, and liars can already add 20 KB to each key for good. Retiring the member frees it, as it does for pruning, and `status` names that member.
2. A reshare's dealings for a member without a link use no budget.
3. A replica copies all stored dealings again after its start, and after another replica has connected. A copy may be of any age, because its sender has already spent the budget for it.
4. The first f + 1 members sync before they respond. One of them is honest, and the replica keeps the dealing until it has responded.

A queue also no longer waits for the ledger to reach its oldest session, which blocked it after a last resort that had shortened the ledger.

Rejected on paper:

| option | why |
|---|---|
| Convict without the body | A header holds only a hash, and only the recipient can tell an invalid share. A dealer that is asked again can stay silent |
| Sign each share, so that a stored proof is smaller | A third of the size, still a queue, and a new dealing format |
| Mark a member with a full queue as offline | It does not stop reshares, one replica could remove an honest operator from the draw, and time would lead to its loss |
| An index row per member and session | Thirty more writes per late dealing, and rows that 0.5.0 would not maintain after a rollback |
| All members sync before they respond | Three times the syncs, for no further conviction |

## Tests

Each fails without the fix: `TestFullAuditQueueHidesNoCheatOfALaterSession`, `TestResharesThatKeepADisconnectedMemberUseNoForwardingBudget`, `TestUnusedDealingOutlastsTheSuccessiveLossOfAllDisks`, `TestHolderThatRestartsBeforeItsCopiesAreDueStillSendsThem` and `TestCrashOfAllMembersJustAfterAnAuditHidesNoConflict`. `TestMemberThatNeverRespondsFillsOnlyItsOwnQueue` had required the drop, and now requires every audit and the notice.

## Cost

By counting, and not measured:

- A member that never responds, beside ten late dealers, makes a replica keep 30 KB per session until it is retired. That is 120 MB an hour if it is in all of 4,000 sessions. After restarts, all five replicas hold those dealings.
- A response reads one row per dealing, and a replica's start reads all audit rows, of about 60 bytes each.
- Eleven members sync once per audit request. Sessions without unused dealings cause none.

## What remains

A dealing that exceeds a budget for *unread* input still counts as silence: the processor time for late dealings, their age, and a loaded worker's forwarding for late dealers and for members that a new key's draw includes. Without the last one, ten late dealers would send 25 KB per key through the replicas, which the workers exist to prevent. A dealer can exhaust its own budget with valid dealings, and then send an invalid one that nobody reads ([since narrowed](spent-budget-hides-a-late-cheat.md)). It gains nothing over staying silent.

A replica that lacks a dealing refuses its copy once the session is pruned.
