# A paused replica delayed a client whose checkpoint the ledger had lost

## Found by

A model that followed a lead about replacing a spending key after `ErrLedgerDiverged`, with stub replicas.

## Symptom

Three replicas refused the client's pin, and two were paused. The request took 5 s. The replacement of a spending key makes several such requests.

## Cause

The client distrusts a replica for a minute after that refusal, and tries each link. It sent no [hedge](../hedging.md) to a distrusted replica, so the attempt at a paused one waited for the connection's timeout.

## Fix

While most links are distrusted, they receive hedges.

## Test

`TestPausedReplicasDelayNoRequestAfterTheOthersRefuseThePin` fails without the fix.

## Cost

Once three links have refused the pin or sent invalid responses, a request can fail without the answer of a stalled fourth.
