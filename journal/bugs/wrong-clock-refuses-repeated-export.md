# A leader with a wrong clock finally refused the repetition of a recorded export authorization

## Found by

A model that tested the first fix of [a leader's wrong clock](wrong-clock-leader-judges-expiry.md).

## Symptom

The first request succeeded, and its repetition was rejected as a duplicate.

## Cause

The record was dated by the median clock, but the search for it used the local one.

## Fix

Such a leader refuses both temporarily, and its successor answers.

## Test

`TestLeaderJudgesNoExpiryWithAnUnconfirmedClock` fails without the fix.

## Cost

None besides the linked fix's.
