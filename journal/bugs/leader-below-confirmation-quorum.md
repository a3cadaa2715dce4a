# A leader that lacked a few operators confirmed nothing

## Found by

A model that tested the core. It was reproduced with real processes.

## Symptom

Of 39 active operators, 9 were down and 6 reached every node but the leader. Enrollments, administrator actions and `verdict list` exited with status 3, with "24 of the required 25 operators", although 30 had stored every record. The same fault at a follower was harmless.

## Cause

Each replica counted only the confirmations on its own links, and the leader lacked too few operators to hand over. Erasures wait for the same count.

## Fix

A replica whose count is short asks the others, at most every 100 ms. Each responds with the highest index that [a quorum](../confirmation-quorum.md) has confirmed to it directly, and two such responses suffice. One of two is honest, and two remain after two crashes.

The messages are those between replicas and operators, so no format changes and a version 4 cluster is protected too. A replica of 36c4681 ignores the query.

| rejected option | why |
|---|---|
| A handover | Faulty operators could [force endless ones](operators-force-endless-handovers.md) |
| Signed confirmations, which one replica could relay | Each record would cost a signature per operator, and every operator would need an upgrade |

Counts are not merged, so nothing is confirmed while different operators lack their links to the leader and to three followers, and each of those is below the quorum.

## Test

`TestOperatorsThatOnlyTheLeaderLacksConfirmRecords` fails without the fix, and requires that one lying follower confirms nothing. The finder's script passes.

## Cost

At most 40 small queries a second from a replica that waits for a confirmation.
