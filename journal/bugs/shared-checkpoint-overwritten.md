# A running client overwrote the shared checkpoint

## Found by

A model that tested the clients.

## Symptom

After a lossy recovery, a running service replaced the checkpoint that refused the restored ledger, and a vault got a second key.

## Cause

A process read the file once, and a save compared only sizes.

## Fix

Every pinned call honors the file, and a save keeps what it has not confirmed. See [the checkpoint file](../checkpoint-file.md).

## Test

`TestRunningClientHonorsTheCheckpointOfAnotherProcess` and `TestSaveKeepsASmallerCheckpointOfAnotherLedger` in `internal/replica/apiserver`. The original script was ported to end the suspension of creates with another checkpoint file, and to require that the divergence causes the refusal; it still shows the bug at 36c4681.

## Cost

One read of a small file per request, and two requests after another process has saved; not measured. The file has two optional fields. A damaged file now also fails the calls of a running client.
