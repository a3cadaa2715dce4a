# The simulated administrators abandoned a rejected retirement

## Found by

Seeds 3948 and 6258 of 10,000, at 624e7889.

## Symptom

"the retired operator operator-3 is active", after the last resort.

## Cause

In 3948, the administrators repeated three lost admissions and three lost retirements, 100 ms apart. The ledger rejected two retirements with "leaves too few to draw from", because the replacements had yet to register their epochs. They did so 10 ms after the second rejection. The rejection was correct, but the simulated administrators treated every rejection as final.

## Fix

After the other changes, they repeat each retirement whose operator is still active until the ledger accepts it. The check is unchanged, and a retirement that is never accepted is a violation. Step 4 of [the last resort](../../docs/disaster-recovery.md#the-last-resort) now mentions the rejection.

## Test

`TestAdministratorsRetryARetirementUntilTheReplacementHasRegistered` fails without the fix. Both seeds pass at 624e7889 with the fix.

## Cost

None.
