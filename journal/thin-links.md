# Resends, hedges and timeouts on thin links

## Problem

Timers could not tell a lost message from one in transit, so a retry added to the queue that had made it late. With 1 Mbit/s per operator, 40 creates on real processes sent 582 MB instead of 42, and failed.

## The mechanism

A link keeps the order, and loses nothing while it is open. So a timeout sends a query of under 40 bytes, and the peer returns a receipt. The receipt follows the earlier copy on the way there, and the answer to it on the way back. Only the receipt of a query that followed the last copy allows another (`message.ResendGuard`). A faulty peer that withholds its receipt delays only its own copy, and a forged one gets it one copy per timeout, as before.

| option | result |
|---|---|
| The link's queue size | Was the only guard. It misses the kernel's and a proxy's buffers, and the way back |
| The kernel's unacknowledged bytes | Not built. It misses proxies and the way back, exists only on Linux, and no test in virtual time would run it |
| Resend only after a reconnection | Not built. Receivers drop messages on an open link: a witness during the lease wait or a disk failure, a member that lacks its epoch |
| The witness declines copies while another follower's bytes arrive | Not built. A compromised follower could then slow its witnesses to any rate above the floor |
| Query and receipt (kept) | Below |

A receipt says nothing about another node's link, so a hedge needs a second rule: **compare with a transfer that the suspect cannot slow.**

- A follower sends another's piece after twice the time of its own deliveries.
- The leader adds an ECDSA coordinator after twice the last duration of the fastest one. Reports of progress were rejected, because a compromised coordinator could then hold every signature for minutes. The price is that a leader's first slow signature still uses both.
- An ECDSA round continues while eleven signers make progress, of which one is honest.

## What failed

- Queries only to a follower's own witnesses, until the others were overdue: a follower that had lost the acknowledgements then waited 5 s. It now queries all witnesses for its first pending segment.
- Omitting the idle cluster's redundant pieces only after a delivery of over 50 ms: at 5 Mbit/s they still tripled the pieces' bytes in the model. They now wait until they are overdue too.
