# A leader with a slow clock recorded an expired signature request

## Found by

The model that fixed [a leader's wrong clock](wrong-clock-leader-judges-expiry.md) for other requests.

## Symptom

Until it handed over, a leader whose clock was three minutes slow committed a request that had expired a minute earlier. The holders refused it, but `signature list` showed it.

## Cause

A signature request consulted the other replicas' clocks only after the ledger had rejected it.

## Fix

The leader temporarily refuses a request that has expired by the median clock, and any request while it lacks current samples of two peers.

It does not refuse every request while its clock is wrong, as it does for exports. A leader without a healthy successor would then stop signatures at an error of one minute, and they tolerate five.

**Not covered:** an error below a minute counts as a correct clock, and the check precedes the wait for admission.

## Test

`TestLeaderWithASlowClockRecordsNoExpiredSignatureRequest` fails without the fix. `TestLeaderWithASlowClockSignsAnUnexpiredRequest` covers the tolerance.

## Cost

A leader without current samples refuses signatures, and clients repeat them. That [included a new cluster's first second](new-leader-lacks-clock-samples.md). No ledger rule changes.
