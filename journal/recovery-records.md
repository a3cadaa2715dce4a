# The witness set and the records of a recovery

## Problem

With [witnesses](witness-model.md), a recovery usually loses nothing. The earlier record always meant a loss: it reset cursors, excused a conflicting checkpoint and suspended creates. A node or a client may also miss several recoveries, and must still tell the two kinds apart.

## Options

They were compared on paper.

| question | rejected | chosen |
|---|---|---|
| How does a node that missed recoveries recognize a loss? | Each record names the term of the latest loss. The proposer would have to learn that term, and a faulty replica can withhold one record as easily as two | The ledger keeps the latest recovery and the latest loss, and replicas prove both. Only a certified loss of a later term excuses a conflicting checkpoint |
| Does a recovery without a loss start a branch? | No. But members deal before an `Open` is witnessed, so the same session could open again with the same context, after a dispute has revealed shares | Yes, for descriptors, clock readings and closing sequences. Cursors name only certified entries, so they keep their branch |
| Where are the witness sets? | Only in rows, so that every lookup can fail | Also in memory, at about 300 bytes for each change |
| When is the set computed? | After every change of the registry | When an operator's eligibility changes. Operators of the genesis are eligible at once, so the first epochs of 3,000 operators compute nothing |

## Departures from the reviewed design

- **The last resort also allows only authority changes after its checkpoint.** Otherwise a faulty leader could keep an unused authorization, and later retire operators, suspend tenants and declare unwitnessed entries witnessed.
- **A recovery key counts only if it preceded the loss.** A suspended tenant may enroll, so a certificate whose revocation was lost could enroll its own recovery key and end the suspension. Administrators resume such a tenant.
- **`ResetCheckpoint` no longer accepts the loss.** Every host resets, but only one holds the recovery key.
- **A suspension of version 5 keeps its extent.** An upgrade must not stop signatures. It ends like a new one, so clients have one procedure.
- **The selection needs an eligible operator,** because there is no earlier set that could stay.

An action without a transition halts Apply. A fence is an action, so it has an explicit rejection.

A recovery key is meant to be offline, so the resumption is one more kind of offline request.
