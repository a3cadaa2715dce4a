# A leader with a wrong clock committed an expired proposal, and refused valid requests

## Found by

A model that tested with a clock offset on single processes. Its history checker reported the refusal.

## Symptom

For about 2.5 s after the leader's clock went back two hours, `admin submit` committed an expired proposal, and `authorize-export` was finally refused.

## Cause

The ledger compares an expiry with the time that the leader gives the record. Only signature requests took account of a clock that the leader knew to be wrong.

## Fix

Until a majority's samples confirm its clock, a leader temporarily refuses export authorizations, and actions that can expire. Clients repeat them.

Dating the records by the median clock failed: [a pause](paused-leader-backdates-records.md) makes samples look current.

Two wrong clocks beside a stopped replica leave no majority for either time. That is three faulty replicas, and is not detected. Signature requests got [a narrower check](slow-clock-records-expired-request.md).

## Test

`TestLeaderJudgesNoExpiryWithAnUnconfirmedClock` fails without the fix.

## Cost

Those requests, including revocations, wait for the handover of such a leader, and for up to a second after all replicas have restarted. No ledger rule changes.
