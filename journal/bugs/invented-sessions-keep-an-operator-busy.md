# Invented sessions keep an operator busy

**Open.** No fix was built, for lack of time.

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

## Test

`TestKnownIssueInventedSessionsRenewAReplicasFreeUpdates`.
