# A leader with a wrong clock committed an expired proposal after an outage

## Found by

A model that tested the first fix of [a leader's wrong clock](wrong-clock-leader-judges-expiry.md).

## Symptom

A replica whose clock was two hours slow won the election after all five had restarted, and committed an expired proposal.

## Cause

Too few samples counted as a correct clock.

## Fix

The leader needs current samples of two peers, except for three seconds after the selection of protocol version 4.

## Test

`TestLeaderJudgesNoExpiryWithAnUnconfirmedClock` fails without the fix.

## Cost

None besides the linked fix's.
