# The order of links

> **Superseded in part** by [link-bindings](link-bindings.md): the ledger no longer relies on these times.

**Problem.** A link's sequence ordered it by policy epoch first, so that [a copied policy never outranks a stated
one](withheld-links.md). A change of approvers could therefore wait for any time, and then outrank every replacement of
the spending key that had happened meanwhile. It usually keeps the spending key, so it [brought a leaked key
back](bugs/earlier-policy-change-restores-replaced-key.md).

Two links whose signers did not know of each other have no correct order. The first one that takes effect must stay, and
the second must be refused. A holder has to decide that from two links alone, since it can miss those between them. It
must also accept a link whose signer could not know of one that a last resort has lost.

| option | result |
|---|---|
| Links expire | Shortens the window only. A holder that returns later must accept an expired link, so holders could not enforce it |
| The request names the link that it extends, unsigned | Whoever has the signed link changes that field, and the compromised host has it |
| The link signs its predecessor | Exact at the referee. But holders still need a time for lost links, and links of 0.5.0 need a second rule. Every offline machine must be upgraded before the next leak |
| Holders remember replaced keys | A stored ledger may have returned to an earlier key on purpose, and it does nothing for removed approvers |
| Holders compare with the time at which they stored the link | A holder that catches up late then refuses the next valid link |
| Compare the times that the sequences encode | Needs no new format, and covers links of 0.5.0. Alone, it fails if the replacement was requested first and waited for its signature, and with a fast clock |
| That, and a stated policy gets the earliest time after everything that its signer knows (chosen) | The time then names the predecessor. Two changes of one state tie, and any replacement that follows the state is later. No clock dates a stated policy, and no format, checker or offline machine changes |

The earliest time follows three records, and the referee reports it:

- The highest link's. The API refuses earlier times, which also orders the links that clients date by correct clocks.
- The latest last resort, so that the link outranks lost ones.
- The selection of version 7. The first design lacked it. A new change of approvers would then have had a lower epoch
  than one that 0.5.0 had signed earlier.

A record's time is the leader's claim. One that lies in the future would block every replacement, since an offline
machine refuses such a link. So the API ignores it beyond a minute, and reports none beyond 290 s, and that check is not a
ledger rule.

A link with the current spending key is exempt from the comparison. After a last resort, a tenant may confirm its key
under the restored policy before the operators have returned the lost approvers, and those must still come back.

Two changes of one state share their epoch, so an epoch no longer identifies one policy. The first version missed that,
and [a tie restored a removed approver](bugs/tied-link-restores-removed-approver.md). Holders now refuse another policy
within their epoch, and the API a link that is dated before the last resort.

## The other signatures

Each was read for what it does after a later change.

| signer | signature | why it undoes nothing |
|---|---|---|
| Recovery key | Closing | Names the vault's next sequence, which a reopening uses up, and expires in 30 minutes |
| | Export, resumption | No change revokes the first. The second names a ledger that includes the latest last resort |
| Spending key | Authorization, redraw | Checked against the key of the highest link, when it arrives |
| | Enrollment, cancellation, approval of a certificate | Name the enrollment's sequence |
| Approver | Approval | Checked against the policy of the highest link, and [against earlier removals](approval-epochs.md) |
| Administrators | Actions | A change of the administrators voids them. Revocations, retirements and versions are permanent, keys and names are not reused, and moves have a time |
| Certificate | Reopening | [Cancels only a closing that was signed before it](bugs/failed-reopening-cancels-next-closing.md) |

`TestNoRemovedKeyRegainsARightInAnyOrderOfSignatures` delivers links, approved requests, enrollments and cancellations
in seeded orders, through the API and past it.

## Clocks

A link that copies the policy is dated by its host, so [a fast clock](bugs/fast-clock-link-restores-replaced-key.md)
outranked the replacements within its lead. These options were worked through on paper, and the last one was built.

| option | result |
|---|---|
| Date copies like stated policies, by the state that they extend | No clock is left in the SDK. But the owner's replacement is then dated at the previous link, perhaps months ago. Any link that a compromised host or 0.5.0 has dated since outranks it at the holders, so one faulty leader restores the leaked key |
| The link signs its predecessor | Exact for an honest host. An offline machine of 0.5.0 cannot sign it, which the tenant learns during a leak. The API must still take the released form, so a compromised host requests that |
| Date it by the replicas' clocks | Three replicas backdate the replacement, and then present a link that they have withheld |
| The API refuses a key that was replaced | The withheld link can name a key that was never enrolled, and a tenant cannot undo a rotation |
| The offline machine signs no link before its time, and the SDK reads the status again (chosen) | No format changes, and it covers hosts that lie about the time. It rests on one clock, which the runbook has the tenant set |

## What remains

If the clock beside the recovery key is fast, whoever withholds the link can still use its lead.

Two links that both wait are ordered only by the API if a clock dated the second one: under version 6, or by a client of
0.5.0. A holder sees the same two sequences if that signer did know of the first link, so it cannot refuse. One more
replacement voids them all.

An operator [takes links of version 6 in any order of time](bugs/operator-refuses-version-6-link-after-upgrade.md), until
it has copied the selection or attested a link.
