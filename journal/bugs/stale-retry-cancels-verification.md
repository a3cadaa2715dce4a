# The retry of a replaced draft could cancel the current one's verification

## Found by

A model that read the code. The test reproduced it.

## Symptom

A runner whose ledger lacked a session kept retrying a draft that its dispute had replaced. By reading, that runner's dispute then never finished.

## Cause

Each draft had its own retry timer, and each start of a round ends the previous round without an answer.

## Fix

A new draft stops the timer of the previous one.

## Test

`TestOnlyTheLatestDraftIsRetriedWhileTheRunnerLacksTheSession` fails without the fix.

## Cost

None.
