# An operator ignored a refused leader for a minute

## Found by

A model.

## Symptom

After one invalid batch of outcomes, an operator sent that replica no heartbeat for a minute, although its ledger had become valid. If the replica led, the operator was offline for that long.

## Cause

A valid batch ended the refusal, but the stream had moved to another replica and never asked the refused one.

## Fix

The stream asks a refused replica again after 5 s, and then at doubling intervals. It does so only while its own requests succeed.

## Test

`TestOperatorFollowsARefusedLeaderAfterAValidBatch` fails without the fix.

## Cost

Each retry that is refused pauses the stream for a second, and extends the refusal to a minute from then. One that gets no response pauses it for a poll's timeout.
