# A member that restarted during a dispute sent no receipt

## Found by

A model.

## Symptom

A disputed key needs the receipts of t members. If one of the last t had restarted since the dispute, the create took a minute.

## Cause

A transcript notice names its session only by the ID, and the restarted member had forgotten that session. The runner's finished dispute sent nothing more, and aborted only after its minute of retention.

## Fix

Each repeated notice follows the signed descriptor, in an otherwise empty `DisputeUpdate`, which every release accepts.

## Test

`TestRestartedMemberSendsItsReceipt` fails without the fix.

## Cost

One descriptor per member without a receipt, every 500 ms while a key lacks t receipts.
