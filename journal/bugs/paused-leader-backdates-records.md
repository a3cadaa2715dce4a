# A leader that resumed from a pause committed an expired proposal

## Found by

A model that tested the first fix of [a leader's wrong clock](wrong-clock-leader-judges-expiry.md).

## Symptom

With correct clocks and a pause of 68 s, the leader committed a proposal that had expired during the pause.

## Cause

Samples waited in its sockets, and were dated when it read them. The first fix then dated records by that false median.

## Fix

A leader never changes a record's time. It refuses temporarily until the next samples.

## Test

`TestLeaderJudgesNoExpiryWithAnUnconfirmedClock` fails without the fix.

## Cost

None besides the linked fix's.
