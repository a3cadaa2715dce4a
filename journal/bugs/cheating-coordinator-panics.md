# The testbed's cheating coordinator panicked without dealings

## Found by

The simulation, in seed 6996 of `--disaster` at 1ff232d8.

## Symptom

The adversary summed an empty list of dealings. No production code was at fault.

## Cause

By reading, a repeated assignment resets the adversary's copies of the dealings, while the honest coordinator beneath it still proposes.

## Fix

With nothing to sum, the adversary passes the honest proposal on, and reports no injection.

## Test

`TestCoordinatorWithoutDealingsKeepsTheHonestProposal` fails without the fix.

## Cost

None.
