# Approvals that name a policy epoch

**Problem.** An approval had no date, so the API [guessed from its expiry](bugs/voided-approval-returns-with-its-approver.md)
whether it preceded its approver's removal. Two more fixes followed for the last resort. The guess still
[refused short lifetimes for a day](bugs/promise-check-fails-on-voided-approvals.md),
[missed an extended expiry](bugs/extended-expiry-outlasts-removal.md), and bound no holder.

Nothing distinguishes two approvals in the released form, of which one precedes the removal and one follows the return.
So a returning approver must sign something else. The options were compared on paper.

| option | result |
|---|---|
| Every approval names the epoch | Every API client and every approver's machine must change at the upgrade, and each added approver voids all requests |
| The SDK always names it, and the released form stays valid | The author of a request chooses its form, and the author is the thief |
| Derive the message's salt from the epoch | Approvers need no upgrade. But the submitter omits the derivation, and holders see an ordinary salt |
| A link marks that its approvals need the epoch | Holders need no state. Offline machines of 0.5.0 cannot copy such a link during a leak |
| Name the highest link instead of the epoch | A routine replacement of the spending key voids all requests |
| The API and each holder remember removed approvers, and refuse the released form only from those (chosen) | No clock. A tenant that never adds a key again, and has no last resort, sees no change |

A removal is a link, which all but 10 operators attest. So holders know of it also after a last resort has lost it, and the
API needs no rule for returned links any more. The status then asks the SDK for the epoch, because the ledger cannot say
which approvers the holders refuse. A client that ignores that keeps working, unless its approver really was removed: the
ledger then records its request, and the holders let it time out.

An epoch is the second after a record, so an author could guess that of a future link. The request file therefore holds the
signed link, and the digest covers the recovery key.

## What remains

An operator with an empty disk learns of a removal from the replicas alone. One that joins later did too, until the [link
transfer carried removals](bugs/later-operators-miss-removed-approvers.md).
