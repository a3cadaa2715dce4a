# A reshare could wait for its approvals without end

## Found by

A model that read the code. The test reproduced it.

## Symptom

Two followers were connected but did not answer, and a third refused a reshare's draw, which had skipped an operator that only it heard. The reshare stayed open after that operator had reached all replicas.

## Cause

A reshare needs three approvals, and a follower's refusal of a draw is final. The leader aborts on one follower's report only if it sees two replicas as disconnected.

## Fix

The leader aborts a reshare that lacks its approvals after 10 s, and draws again. No member has seen it by then.

The verification of a key got no timeout. It needs only one follower beside the leader, asks all of them repeatedly, and two refusals abort the session. So no stall was found within the fault model, and the test creates a key under the same fault.

## Test

`TestSessionsEndThatOneOfTwoAnsweringFollowersRefuses` fails without the fix.

## Cost

While that fault lasts, each waiting reshare adds an abort every 10 s.
