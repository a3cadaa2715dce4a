# Dealings that never reach their victim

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
| The dealer does not qualify, the victim has not refused, and it is absent until the session closes | **None** |

The fourth case rests on the memory of two nodes. It fails if both restart, if the victim has refused a later session of the same coordinator, or if 128 other members have (512 at the coordinator). Keeping more per member would let a coordinator fill a replica's memory with proposals that honest members refuse.

In the last two cases the dealing is in no key. Nor is one that arrives after its session has continued without it. That is dropped unread, so it counts as silence: `TestDealerOfALateInvalidReshareDealingIsEjected` is an expected failure.

## Not built

Closing both needs durable copies of every unqualified dealing until each member has checked it. A silent member never does, so that store is unbounded, like recovery data, and belongs in the ledger and the outcome stream. It would add 1.8 KB per unqualified dealer, and about 60 KB per abort (computed).
