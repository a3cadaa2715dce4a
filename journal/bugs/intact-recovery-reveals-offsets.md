# `recover --intact` revealed the offsets of sessions that then continued

## Found by

A model that read the recovery's code.

## Symptom

The check for lost writes made a waiting replica send each member the offset of its open sessions. Those sessions then continued, so a member could know a key before it decided to let it be issued.

## Cause

The check used the listing of a lossy recovery, which completes pending shares because that recovery aborts their sessions.

## Fix

The check sets `omit_open_sessions`, for which a replica leaves out the sessions of its own ledger, as it does while it serves. Proving no offset at all failed: a rolled-back disk then passed if the key's outcome had reached at most ten members.

An offset is still revealed if a power loss has removed the session's opening from the tables of all named replicas, and by the listing of `recover --from-backup` if the lost disks return afterwards. [Those sessions now abort](listing-reveals-offsets-of-resumed-sessions.md).

## Test

`TestListingOfEndedSessionsRevealsNoOffsetOfAnOpenSession` in `internal/replica/referee/inventory`.

## Cost

One field of the request.
