# Invented sessions keep an operator busy

**Open.** Three simple fixes were built, and failed.

## Found by

A model that [reviewed](../version-4-review.md) what one compromised replica can do.

## Symptom

A member answers 2,048 updates of 64 invented sessions at once, where one session stops after 135. One update costs it up to 20 ms. An operator with less than a sixth of a core can then look offline. No running cluster was flooded.

## Cause

A descriptor needs one replica's signature, and each session has 32 free updates. The quota of 2,048 sessions therefore allows about 20 minutes of work before the first session expires.

## Options

| option | why it is not enough |
|---|---|
| A debt for all updates | It slows an honest leader at saturation |
| An allowance of checked dealings per session | About a tenth of the work, which still fills the loop for two minutes |
| An allowance per replica that outcomes refill | An invented session can take the ID of a real one |
| Beyond a debt, require another replica's confirmation of the descriptor's context | The one to try. It adds a round trip at saturation, and today's confirmation names only the ID and the opening |

Ten dealers' orders for pads are a different path, with a rate limit per replica. They can still make an operator with a tenth of a core offline.

## Failed attempts

Each charged a session's first updates to its replica, whose credit is 0.05 cores. All ran in virtual time, with an honest referee.

| charge | result |
|---|---|
| 10 ms for every update | The expected failure passes. But at 150 keys a second without a fault, the highest latency is 10.8 s, where the limit is 2 s. With a silent member it is 48 s |
| 10 ms for an update with dealings | With one dealer that is 60 ms late at 100 keys a second, 1,272 of 1,500 keys are disputed instead of none |
| 2 ms for an update with dealings | The expected failure and the load tests pass, but only because the charge is a tenth of the cost. By counting, 25 updates a second at 20 ms still take half a core, so the symptom stays. Updates without dealings stay free |

A charge that is high enough to protect a small operator also stops honest disputes. So the member must tell real sessions from invented ones, as in the last option.

## Test

`TestKnownIssueInventedSessionsRenewAReplicasFreeUpdates`.
