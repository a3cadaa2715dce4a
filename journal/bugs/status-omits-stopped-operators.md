# `status` was ready while every operator had stopped at a fork

## Found by

A model that tested the fixes of the recovery.

## Symptom

If the replicas agreed with each other, `status` listed no problem until a create had aborted five times, and never named the fork.

## Cause

A stopped operator keeps sending heartbeats, and told no replica of the fork.

## Fix

It sends every replica a `ForkNotice` each second. The leader names those operators, and is not ready if an average committee then has too few signers. The notice has no proof, so up to ten operators only degrade the status.

## Test

`TestStatusNamesTheOperatorsThatStoppedAtAFork` in `internal/replica/referee/refereetest`, and `TestStoredForkIsReportedUntilItIsResolved` in `internal/pool/operator`.

## Cost

A message type, which replicas of earlier releases log as malformed. The problem outlasts the fork by up to 4 s. Operators of earlier releases send no notice.
