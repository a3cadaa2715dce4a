# A background save lost the pin after another process's reset

## Found by

`TestResetByAnotherProcessDropsNoCheckpointOfTheAcceptedLedger`, which failed once on a busy machine.

## Symptom

A client returned a key and closed without an error, but its state file held a checkpoint from before that key. The next process would not have noticed a ledger without the key.

## Cause

Another process had reset the file during the call. The client raised its pin, and then confirmed the reset with one more request. A background save in between saw the other reset ID and rightly wrote nothing, but recorded the pin as saved. No later save repeated it.

## Fix

The client records the reset ID with the saved pin, and schedules a save once it has confirmed a reset.

## Test

The same test now also delays the confirmation beyond the background save, and fails without the fix.

## Cost

One read of the state file after each confirmation.
