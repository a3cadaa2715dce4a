# A compromised leader omitted a cancellation, and activated the enrollment

## Found by

A model that looked for other ways in which a delay ends while its owner cannot object. The manual listed it as a limit.

## Symptom

With a stolen certificate and the leader, a thief's recovery key became permanent, although the owner had sent a valid cancellation.

## Cause

Only the leader saw a cancellation. Followers reported the end of the delay from their ledgers alone, as they [once did for closings](leader-omits-reopening.md).

## Fix

A replica keeps a valid cancellation while that enrollment is pending, repeats it to the others, and reports no end of the delay. Any honest leader proposes it. The SDK sends it to every endpoint once it has failed or taken a second.

## Test

`TestLeaderCannotOmitACancellation` in `internal/replica/referee/signingservice`, and `TestOmittedCancellationReachesEveryFollower` in `internal/replica/apiserver`. `TestForgedCancellationDoesNotProlongTheEnrollmentDelay` shows that one replica cannot misuse it.

## Cost

One message type. The request is only in memory: if all followers restart together, the owner, whose command has failed, has a seventh of the delay to repeat it.
