# A removed worker had ended honest members' evidence allowances

## Found by

A model that [reviewed the workers](../pads-and-workers-review.md).

## Symptom

A compromised worker forwarded false evidence under an honest member's name. Until its replica restarted, that member's real evidence held no session there, even after the worker's removal. The replica's other workers finished sessions before the verdict, so a dealer that had poisoned a reachable member could qualify. It was still ejected afterwards.

## Cause

One false submission ends its sender's exemption from the rate limits, and only exempt evidence holds a session. The judge kept that mark by the accuser's key, which a link authenticates, but which a worker only claims.

## Fix

Allowances and marks belong to the pair of the accuser and the forwarding worker. Clearing the marks at a worker's removal was rejected: a forgery that is still being judged would set one again.

## Test

`TestWorkerCannotEndAMembersEvidenceAllowance`.

## Cost

A faulty member loses its allowance once per worker of a replica, instead of once per replica.
