# With three replicas, a cut between the followers blocked confirmations and the audit

## Found by

A model that tested the clients.

## Symptom

With two replicas stopped and no link between the two followers, `spending-key enroll`, administrator actions and `signature list` exited with 3. `status` named only the stopped replicas.

## Cause

Replicas collected checkpoint signatures only over direct links, so only the leader had three. Operators copy retained records from two replicas, and the audit joins the pages of two. The leader's status knew only its own links.

## Fix

A replica whose certification is overdue asks its peers for their largest certified checkpoint. It adopts one that has three valid signatures, if it could have signed that size and root itself. It discards any other without recording a conflict: one compromised replica could otherwise replay an abandoned branch, and make it withdraw. Both messages are charged to the sender's budget.

A follower tells the leader which replicas it has lacked for 5 s. `status` names a link that both of its ends report.

Relaying with every commit was rejected on paper, because it costs a healthy cluster messages. The four signatures that erasures and closings need are not relayed: [the leader collects them itself](erasure-needs-links-to-the-leader.md).

## Test

`TestFollowersThatReachOnlyTheLeaderCertify`, `TestInvalidRelayedCheckpointsHaveNoEffect` and `TestRelayedCheckpointWaitsForItsEntries` in `certification`, and `TestStatusNamesAMissingLinkBetweenFollowers` in `referee`.

## Cost

Three message types, which an earlier release discards with a warning. A follower that reaches only the leader certifies a new entry 250 to 500 ms late.
