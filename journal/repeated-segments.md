# Repeated segments

## Problem

A witness remembered its last 512 headers, and stored any older one again. A signed segment stays valid for its whole term, so one compromised follower could resend 1 GiB of them, and displace every real piece without leading or writing a record. The model that wrote [the store](witness-store.md) had noted it.

## Options

Only the last one was built. The numbers are computed.

| option | result |
|---|---|
| Acknowledge an old range without storing it | A false acknowledgement: the witness may never have held that header, and would later deny it |
| Keep every digest in memory | Exact, but 16 bytes for each of up to 1.5 million pieces, and a start would read the whole store: 1.8 s instead of 13 ms |
| Look the header up on disk | Exact, but each repetition reads a file of 4 MiB, and each miss all of them. That trades space for a delay of honest writes |
| Refuse whatever ends before the remembered segments | Stalls for good if restarts and elections during a witness outage produce over 512 headers of an unwitnessed range |
| Refuse whatever the operator has seen certified | Replicas that all restart have stored their witnessed size up to 80 ms earlier, and must witness certified entries again |
| Store an old range only once two replicas have sent one | Chosen |

## The rule

When the witness forgets a header, it raises a position to that header's end. A verified piece at or below the position waits in one slot. A piece of the same sender replaces it, and one of another sender stores both. Every follower resends until it has a quorum, so followers that need an old range get it within their resend interval. The two pieces need not have the same header, because followers can hold different divisions of one range after an election.

A start takes the position from the header of the fourth last file, so the format is unchanged. The position has a term, so a recovery that witnesses old entries again is not affected.

## What remains

- After each start of a witness, its last four files, about 16 MiB, can be repeated once. So can segments that it never held, until it has forgotten a later one.
- Each old piece of a correct replica admits one of the compromised replica.
- If only one follower needs a range that lies over 512 segments back, it gets no acknowledgement, and must adopt its peers' witnessed size.
- A leader can commit junk records, and give the four followers different divisions of them.

## Test

`TestRepetitionsByOneReplicaDisplaceNoPiece` resends 700 segments twice to a full store, with and without a restart. `TestOldRangeIsStoredAndAcknowledgedOnceTwoReplicasSendOne` covers progress. Both fail without the rule.
