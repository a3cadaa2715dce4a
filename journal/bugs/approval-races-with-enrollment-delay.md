# An approved request was refused as the enrollment delay ended

## Found by

A model that read the code. The test reproduced it.

## Symptom

A closing or a redraw failed with advice to pass a key that it had passed. A retry of a recorded closing failed likewise.

## Cause

The API [omits an approval by a pending key](adapted-program-refused-during-delay.md), and the delay could end before the record was applied.

## Fix

If the ledger rejects such a record and the chain has started, the API submits it again with the approval. A retry matches a closing that was recorded without one.

## Test

`TestApprovedRequestSucceedsIfTheEnrollmentDelayEndsDuringTheCall` and `TestClosingWithAnOmittedApprovalIsRepeatedAfterTheEnrollmentDelay`.

## Cost

None.
