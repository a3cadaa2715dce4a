# Evidence that must not be dropped

## Problem

A model review found, and reproduced, a cheater in a qualified set although its victim was connected. The leader limited each sender to 24 pending judgments and dropped the rest, but accepted the sender's acknowledgement. Eight liars filled a victim's limit from three sessions, and a ninth justified its invalid share in a fourth.

## Options

| option | outcome |
|---|---|
| Raise the limit | Liars need only more concurrent sessions |
| The member acknowledges nothing until the verdict | It then looks absent, and the cheater qualifies by justifying |
| **An allowance: one submission per open session, accuser and dealer, exempt from every limit** | Chosen. It always holds the session |

The allowance would let a liar buy 31 judgments per session. No honest member ever sends false evidence, so the first false submission ends its sender's allowance for the leader's term. True evidence ejects someone, which the pool size bounds.

## The same review's other findings

`internal/session/dkg/evidence_delivery_test.go` has a test for each.

- A member reported evidence once per session, so a new leader could close that session without it. It now repeats the evidence whenever it is served the accused dealing, before its acknowledgement.
- An overloaded Raft log looked like a rejection, and the verdict was discarded. It is now retried while the session stays held.
- Members forgot the headers that they saw after two minutes, also while cut off. They now expire only while the outcome stream is current.
- A late header was sent four times without an answer, and proposed once per sender. It is now resent until settled, with one proposal in flight per session and dealer.
