# A replica signed an absence for the pads of a replaced epoch

## Found by

Seed 200016 of the simulation, at dbe2ef61. A model traced it.

## Symptom

"referee-3 observed operator-3 as offline, which it has reached for over 4s".

## Cause

The replica had requested pads for an epoch that the operator had erased, and held it to be overdue. Its ledger then showed the new epoch, but only the next round, up to 250 ms later, dropped the request. It signed the absence in between.

## Fix

Each commit and each state transfer drops the overdue requests of replaced epochs.

## Test

`TestRecipientIsNotOverdueOnceItsEpochIsReplaced` fails without that step of the relay. The seed failed before the change, and passed after it.

## Cost

Each commit visits the operators that have open requests.
