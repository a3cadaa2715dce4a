# A client keeps an authority change that a recovery without loss drops

**Open.**

## Found by

Seed 4 of the [check of the promises](../promise-check.md#protocol-version-6).

## Symptom

The replicas were cut off from all operators. An administrator's `change-administrators` exited with status 3, and all five machines were lost 2 s later. The recovery lost nothing acknowledged. Another administrator then replaced a replica's key, with the same number, 5. From then on, one tenant's profile refused creates, reshares, signatures and exports with "verification failed", and named the conflict. It accepted nothing wrong.

## Cause

Every API response carries the authority changes that the replica follows, also uncertified ones, and the client stores them. That is deliberate, so that a compromised leader cannot hide its own replacement. A recovery gets changes only from operators and replicas. It needs all of: a change that reaches a client and no operator, the loss of every replica's `.authority` file, and a second change while the first is undecided, which the manual forbids.

## Options

| option | why it was not built |
|---|---|
| Send clients only certified changes | A replaced replica's key must be sent at once, because connections and checkpoints need it, so that case would remain. A follower that forwards a response would also need the leader's certified number, or clients would refuse valid keys |
| Let the client switch by itself to the changes of three serving replicas | It closes every case, but changes whom a client trusts, and [was rejected before](lost-authority-change-splits-clients.md). It needs a review of its own |
| Let clients return changes to the replicas | It does not help once the number is reused |

The recovery's manual now says to repeat a failed change first, which prevents the conflict. Afterwards, `key reconcile --accept-loss` repairs a profile, as its error says.

## Test

`TestKnownIssueClientKeepsAnUncertifiedAuthorityChange` in `internal/replica/apiserver` is an expected failure, and checks the repair.

## A failed attempt

The first option was built later: a response omitted the trailing changes that were not certified, unless they replaced a node's key. That made the expected failure pass, and broke none of the API's tests of authority changes. But the same test with a replaced replica key still failed, so the bug remained, and the attempt was dropped. It would also have hidden an undecided change from the administrators, who must not sign a second one, and it did not cover forwarded responses.

The second option is still the only complete one. It is safe for a change that the client has never seen certified, because such a client is no worse off than one that was offline. That needs a new field in the checkpoint file, for which there was no time.

A later design had replicas report how many changes are certified, and clients store only those. It was dropped before it was built: new replica keys can certify a checkpoint before their change is certified, and the client could then not verify its own checkpoint file.
