# Dealings that never reach their victim

> **Superseded in part** by [workers](workers.md): no coordinator holds dealings. Also by [a fix](bugs/received-cheat-is-lost.md): other replicas get copies, and a full queue still takes the dealings of the next 30 s.

An invalid share is evidence only in its victim's hands, together with the signed body or a receipt. What follows depends on who has held the body.

## No honest node

A dealer gives a colluding coordinator an invalid dealing, and a runner nothing. The victim refuses the proposal, and the coordinator withholds the bodies.

**No verdict is possible.** In a second run the dealer is honest and loses its links after it has dealt, and the coordinator alters the victim's sums. Honest nodes see the same in both: valid headers, sums that fail the victim's check, and a silent dealer. A header holds only a hash of the body, which includes ciphertexts that no honest node can recompute, so it does not tell the runs apart. A rule that ejects in the first run therefore ejects a crashed operator in the second. Having dealers send a replica a copy does not help, because the cheater omits it, which is silence again.

**The dealer cannot qualify with that dealing.** From version 5, both verifying replicas need the body of every qualified dealer, in a [unanimous key](endorsement-basis.md) as in a disputed one. If the dealer supplies this body, an honest node holds it. If it supplies another, every member that saw the proposal has [two headers](stored-headers.md).

## An honest node

| case | conviction |
|---|---|
| A runner holds it, and the victim is reachable | The runner serves it, and the victim stores its evidence |
| A coordinator submits it with a certificate | The leader gives it to the runner |
| The dealer qualifies while the victim is absent | By the receipt in the ledger, at any later time |
| The victim refuses a proposal, and then stops | The coordinator and one follower keep each member's latest refused dealings, whatever the number of later sessions, and repeat them when it connects |
| The dealing is in no key: its dealer does not qualify, it arrives late, or its session aborts | A replica stores it, and shows it to each member that has not checked it |

The fourth case rests on the memory of two nodes, and matters if the coordinator passes nothing to the dispute. Keeping more per member would let a coordinator fill a replica's memory with proposals that honest members refuse.

## Storing unused dealings

The last case was never convicted. Any store for it faces members that never confirm.

| option | cost | outcome |
|---|---|---|
| Add the bodies to the key's recovery data | Up to 18 KB more per key (computed), kept forever if a liar never confirms, and replicated, witnessed, archived and sent to all 31 members | Rejected on paper. It breaks the limit of 20 KB, covers neither aborts nor late dealings nor unanimous reshares, and ties the audit to the verifiable encryption |
| A ledger record per unused dealing | The same bytes, and about 60 KB per abort (computed), permanently | Rejected on paper |
| Send each member only its point Q(d, i), and the body on a mismatch | 32 bytes instead of 2.5 KB, but 31 evaluations per dealing on a replica, and another round | Rejected on paper: replicas' processors are the scarce resource |
| A queue per member, on the disk of the replica that holds the dealing | Below | Chosen |

A queue per member can be bounded without harm to honest victims. An absent member is skipped by the draw within seconds, so its queue stops growing. A liar that never responds fills only its own queue, and then causes no more writes, because the oldest entries stay. The design adds no record and no field to the ledger, and needs only a dealing and the set of members that have checked it, so it does not depend on who runs a session or how shares are justified.

Its price is one copy. A dealing is lost with that replica's disk, or if its holder crashes before the session closes. The dealer then counts as silent, which it could have chosen anyway.

### Cost

31 operators on one machine at a load average of 75 to 135, 70% secp256k1, ten cheaters per committee, one run of 56 keys each. The counts are measured. The other two columns are upper bounds, computed from them as if each dealing had its own request. A request takes 5.2 KB and 0.03 ms, and a dealing 2.5 KB and 0.07 to 0.09 ms at its member, and 0.27 ms once at the replica. Reading the request and sending it are not included.

| behavior | stored per key | sent per key | KB per key | ms per key | all CPU time per key, ms |
|---|---|---|---|---|---|
| none, `accusation-flood`, `selectively-silent` | 0 | 0 | 0 | 0 | 292, 684, 617 |
| `worst-cost` | 1.1 | 9.9 | 76 | 1.5 | 1,069 |
| `late` | 2.4 | 25 | 196 | 3.7 | 514 |
| `withhold-answer` | 10 | 89 | 682 | 13 | 479 |
| none, with reshares (477 sessions) | 0.002 | 0.06 | 0.5 | 0.01 | 234 |

Ten dealers that miss every session would cause 300 sends per key, and twice that if they also reach the runner late. A replica sends at most 5 MB a second, which costs all members together under 0.2 cores. So cheaters that keep this up beyond about 5 keys a second per replica overflow the queues, instead of slowing the cluster.

### Test

Without the machine, `TestUnqualifiedDealerOfAnAbsentVictimIsEjected`, `TestUnusedDealingOutlastsARestartOfAllReplicas`, `TestDealerOfAnAbortedSessionIsEjected`, `TestDealerOfALateInvalidDealingIsEjected`, `TestDealerOfALateInvalidReshareDealingIsEjected` and `TestLateSecondDealingOfAQualifiedDealerIsEquivocation` fail. `TestMemberThatNeverRespondsFillsOnlyItsOwnQueue` covers the bound.
