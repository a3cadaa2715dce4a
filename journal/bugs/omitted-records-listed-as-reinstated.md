# Step 2 of a recovery announced records that step 3 omits

## Found by

A model that reviewed the recovery.

## Symptom

The list "which the recovery reinstates" included the tenant certificates and addresses that an earlier recovery had lost. Step 3 [omits those](abandoned-records-displace-confirmed-ones.md).

## Cause

The text ignored the mark `abandoned`.

## Fix

Marked records have their own heading, which says that the recovery may omit some. It cannot name them in advance, because the ledger also rejects those that a later record outranks. Step 3 lists them.

## Test

`TestAbandonedRecordIsNotAnnouncedAsReinstated` fails without the fix.

## Cost

None.
