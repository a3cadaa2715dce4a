# After a last resort, exports preferred a lost machine's longer ledger

## Found by

A model that tested the [comparison of sizes](witness-limits-without-a-fix.md) suspected it from the code. No release has it.

## Symptom

A recovered replica had no read lease, and a lost machine was among the endpoints. The client refused the recovered replica's export as that of a lost machine.

## Cause

The client refused a replica without a lease if any endpoint had certified more entries. The ledger of a last resort can be shorter than the one that it replaces.

## Fix

Such a replica also sends the ledger prefix that ends with its latest last resort. Another endpoint counts only if it proves that its checkpoint extends that. The replica need not prove the prefix, because it could omit its size too.

## Test

`TestExportsOfALastResortAreNotRefusedForALostMachine` fails without the fix.

## Cost

One more header, without a lease only. A client that has not seen the last resort still accepts a lost machine's export if it asks that first, until the recovered ledger is longer. The procedure therefore disables those machines.
