# An operator that lacked only the leader delivered no evidence

## Found by

A model that tested sessions under network faults.

## Symptom

An operator that reached every node but the leader found an invalid share. Its dealer stayed in the pool until the link returned.

## Cause

The outbox and the queue of late headers sent only to the leader. Followers ignored late headers.

## Fix

While an operator has no leader, it sends both to every connected replica. Followers already forwarded evidence, and now verify and forward late headers. Choosing one follower in turn was rejected: the rotation of the queue could always give one item to the same, compromised, follower.

## Test

`TestMemberWithoutALeaderLinkConvictsAnEquivocator` and `TestFollowersForwardALateHeader`.

## Cost

Up to five replicas judge each resend of an operator without a leader. A forwarded header is charged to the follower's budget at the leader, and a replica can now record any header that a dealer has signed. Late headers need a follower and a leader of this release. A dealer can still qualify in a dispute that the leader runs without the victim, and is ejected afterwards.
