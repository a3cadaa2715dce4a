# One follower could take every node's heartbeats

## Found by

A model that read the code. The test reproduced it.

## Symptom

A follower that kept announcing a huge term received the heartbeats of all operators and coordinators, and the leader none. With the leader's own term, it received most of them. By reading, the leader then aborts every new session, coordinators ignore its signing assignments, and evidence goes to the liar.

## Cause

A node followed the highest term that any replica announced, and terms are not certified.

## Fix

A node that hears two replicas announce themselves asks all five for their leader. It follows the one that more other replicas name, and otherwise the higher term. The reports last until the leader changes, so a liar cannot wait for their expiry. An ordinary election causes no query.

Signatures on the term were not built: each election would need another round, and a restore can lower the term.

## Test

`TestFollowerThatAnnouncesATermTakesNoHeartbeats` fails without the fix. It also changes the leader under the attack.

`TestFollowerErasesNothingWithAForgedReshareAndRegistration` now drops the reports, so that its holders still follow the liar. The fixture of `leaderlink` ignores queries.

## Cost

Two new link messages. Replicas of earlier releases discard the query, so the fix needs upgraded replicas and nodes, but no protocol version. The liar still has a node until the leader's next announcement, at most a second, once per leader and link. After a conflict, a new leader is followed one round trip later if the old one stays connected. A liar causes up to two queries a second per node and replica. Not measured.
