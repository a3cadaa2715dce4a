# A failed `key reshare` blocked the key's repair

## Found by

A model that tested the loss of a failure domain.

## Symptom

`key reshare` failed with "no committee". From then on the key was neither repaired nor rotated, and retirements waited for it, while `status` said that repair was running.

## Cause

The ledger recorded the redraw although no committee could be drawn. A pending redraw vacates every seat, so each later opening was rejected. The limit of five attempts counts only aborted sessions, and none opened.

## Fix

- The leader refuses a new request while the pool cannot fill a committee, and records nothing. That works at every version.
- The pool can still shrink after the record. From version 5, an opening that cannot fill the new committee keeps the key's members, and marks the redraw as failed. The tenant's repeated request reports that.
- Before version 5, `status` counts such a key as waiting for a replacement, which is the true remedy there.

## Test

`TestRedrawWithoutACommitteeIsRefusedAndChangesNothing`, `TestPendingRedrawWithoutACommitteeIsReportedAndEndsAtVersion5` and `TestCompletedRedrawIsConfirmedWithoutACommittee`.

## Cost

A ledger rule of version 5, and a suffix of the redraw's row that only that rule writes. While no committee can be drawn, the leader checks a request's signatures inside its loop. Not measured.
