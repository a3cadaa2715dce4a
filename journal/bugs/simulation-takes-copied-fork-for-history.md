# The simulation takes a copied entry of a fork for the history

This bug is open. It is in the simulation's check, and not in the product.

## Found by

Seeds 302229 and 310149. They were the only failures among seeds 300000 to 302499 at 3587be11, and 310000 to 311799 at fafc74a0.

## Symptom

"ledger of referee-4: entry 167 differs from the one that was applied first", among the lost machines of a disaster.

## Cause

A lying leader had given two followers another form of entry 167, which was never witnessed. After a restart, a third replica copied that form, and was the first that the simulation follows to apply the entry. `hasCopiedForkedEntry` recognizes a forked entry beside an original history, and not the reverse. Printing `isForkedEntry` in both directions confirmed that.

## Fix

None yet. The check is unchanged, because a change needs a second reviewer. It should record the forked form when the attack creates it.

## Test

`TestKnownIssueCheckTakesACopiedForkForTheHistory` in `internal/testbed/simulation`, an expected failure. It puts the forked form into the history directly, because every change of a session's timing moves the failing seeds.
