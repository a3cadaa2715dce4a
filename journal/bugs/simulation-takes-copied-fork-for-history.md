# The simulation takes a copied entry of a fork for the history

This bug was in the simulation's check, and not in the product.

## Found by

Seeds 302229 and 310149. They were the only failures among seeds 300000 to 302499 at 3587be11, and 310000 to 311799 at fafc74a0.

## Symptom

"ledger of referee-4: entry 167 differs from the one that was applied first", among the lost machines of a disaster.

## Cause

A lying leader had given two followers another form of entry 167, which was never witnessed. After a restart, a third replica copied that form, and was the first that the simulation follows to apply the entry. `hasCopiedForkedEntry` recognizes a forked entry beside an original history, and not the reverse. Printing `isForkedEntry` in both directions confirmed that.

## Fix

The attack reports the time of each command that it forges. A first version compared whole records, and seed 421056 showed that the ledger completes some. A replica with a new entry of such a time is on the other branch, as one was before if the history already had the original. Every other difference is still a violation.

## Test

`TestCheckDoesNotTakeACopiedForkForTheHistory` fails without the fix, with the symptom's message. It replaces the expected failure, which edited the history without an attack.
