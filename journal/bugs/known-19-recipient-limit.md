# One follower could abort every session with an absent member

## Found by

A model that read the protocol. Another one showed it on real processes.

## Symptom

A follower asked every dealer to justify for ten members of its choice, and no key was issued while another member was down. Ten liars and a returning member had the same effect on one session. A power loss could also make a dealer forget its recipients.

## Cause

Dealers served any replica, an idle runner guessed the recipients early, and the set was written without a sync.

## Fix

From version 5, a request needs [another replica's approval](../runner-approval.md). At every version, the early request is gone, and a dealer syncs before it sends a justification. Before version 5 a follower can still abort such sessions, because released leaders sign no approval.

## Test

`TestUnassignedFollowerUsesUpNoRecipients`, `TestReturningMemberAndLiarsUseUpNoRecipients` and `TestPowerLossAfterAJustificationKeepsItsRecipients`. The lying replica of the testbed and the simulation has the new attack `exhaust-recipients`.

Each fails without its fix, and the script `sessions/known-19-recipient-limit` passes without an abort. `TestKeysAreIssuedAlthoughAnAssignedFollowerUsesUpRecipients` covers what remains: such a session aborts, and another draw issues the key.

Four tests that request a justification directly now carry an approval, so that they still reach the checks that they test.

## Cost

Each dealer verifies one signature and waits for one sync per dispute. A leader that runs a dispute exchanges eight more messages. A dispute with a member that is known to be down takes one more round trip. Not measured.
