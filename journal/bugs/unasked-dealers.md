# Accusations dropped honest dealers from keys under load

## Found by

A model that measured a flood at saturation.

## Symptom

When 10 of 300 operators flooded, 19% of honest dealers were left out of keys, against under 0.1% at cb8afe3.

## Cause

A busy runner [asked only t dealers](../cheaper-disputes.md) to justify.

## Fix

Every dealer is asked, at every load and protocol version. The rule, its metric and its report fields are deleted, and `one-faulty-saturated` has its limit of 0.002 again.

Removing the rule alone made `TestBusyRunnerWaitsForTheSlowestAnswers` fail: the runner had waited without a limit for its t chosen dealers, and now the fastest t start the timer. So a busy runner waits nine times as long as the t-th proof took, instead of six. Faulty dealers still cannot lengthen that time, and no timer ejects.

`session show` still reports an unasked dealer of an earlier version's record as *dealt*.

## Test

`TestBusyRunnerAsksEveryDealer` replaces `TestBusyRunnerAsksOnlyThresholdDealersUnlessOneFails`. The session tests and the search for delay strategies no longer excuse any exclusion by a busy runner.

## Cost

With one absent member, 30 dealers prove instead of 21, and two replicas verify them. The rule had gained about 20% more keys in a flood. A dealer that withholds its proof delays a busy dispute by half as much again. Neither was measured again, and the scenario was not run.
