# An operator that ran twice got the actions at every poll

## Found by

A model that read the code. The test reproduced it.

## Symptom

A replica sent all moved addresses and the latest recovery with each poll of either copy.

## Cause

It sends them for a new stream, and remembered only one stream ID per operator.

## Fix

It remembers the last eight.

## Test

`TestOperatorThatRunsTwiceGetsTheActionsOncePerStream` counts ten messages without the fix, and two with it. Streams with a pinned checkpoint also receive the last resort before their first batch, which makes four.

## Cost

None.
