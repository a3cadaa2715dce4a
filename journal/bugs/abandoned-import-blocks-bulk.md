# An interrupted import blocked later bulk requests

## Found by

A model that tested the cluster under load.

## Symptom

Under live load, no bulk key was issued for minutes after Ctrl-C on an import.

## Cause

An abandoned request was dropped only when it received its permit, so each used one of the starts of bulk requests.

## Fix

A timer removes a queued request 5 s after its last caller has left or was refused.

## Test

`TestAbandonedRequestsLeaveTheQueueWithoutAStart` in `internal/replica/referee/sessions`.

## Cost

One timer per canceled call. A retry after more than 5 s joins the end of the queue.
