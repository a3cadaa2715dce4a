# A bound link below a lost link stopped all signatures

## Found by

A model that tested the [link bindings](../link-bindings.md).

## Symptom

A last resort lost a replacement. Before the operators' resets, the tenant replaced the key again, and that link had an earlier time: its machine was an hour slow, or that of the lost link had been a day fast. No key signed afterwards, also after a further replacement.

## Cause

Halted operators returned their links only at the reset. By then the tenant had a bound link, so the ledger refused the lost one, whose key may be the leaked one. Holders kept the lost link, and refused the lower one.

## Fix

An operator returns its links as soon as it learns of the last resort, and at each start while it is halted. The next replacement then extends the lost link, and outranks it on any clock. The replaced key also ends earlier at the referee. The offline machine's warning about its clock names this consequence.

## Test

`TestHaltedOperatorsReturnALostLink` fails without the fix. The script passes with both clocks.

## Cost

A halted operator reports its links twice.

## What remains

If all holders of the lost link are down during the replacement, the result is the same (`TestKnownIssueHoldersOfALostLinkRefuseABackdatedOne`). The command then fails for lack of attestations. A replacement on a machine whose clock is past the lost link's time repairs it.

The ledger cannot accept the lost link, because that would restore its key. The replacement cannot wait for the holders, because it may answer a leak. The complete fix passes the refused link to the offline machine, which can verify it and sign a higher one. That needs a field in the status and in the offline request, and was not built for lack of time.
