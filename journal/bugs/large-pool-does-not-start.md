# A pool of 3,000 operators on one machine timed out at its start

## Found by

A model that ran each scenario alone, at e1c3588a.

## Symptom

`large-pool-idle` failed after about three minutes, because operators had no registered epoch yet. In the next run, of `large-pool`, clients at times reached no leader, and a replica reported a round trip of 1.5 s to a quorum. It issued 1,412 of 3,517 keys, and its audit reported 201 violations, among them operators that lacked some of their shares. Steal time was 9% in the first run, and 1% in the second.

## Cause

Unknown. No earlier commit was run for comparison, so it may be a regression, or overload of the machine.

## Open

No fix was attempted.

## Test

`scenarios/large-pool-idle.json`. There is no expected failure, because the scenario needs a whole machine.

## Cost

None.
