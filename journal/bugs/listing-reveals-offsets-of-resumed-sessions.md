# The listing of `recover --from-backup` revealed the keys of sessions that could continue

## Found by

A model that read the recovery's code.

## Symptom

Step 2 sends members the offsets of their pending shares. If the lost disks then returned, those sessions continued, and a member could decide whether a key that it knew was issued.

## Cause

A restored replica cannot tell a session that is open on the lost disks from one whose key a client has, and must list the latter. A leader resumed every open session.

## Fix

A leader aborts a create's session that opened before its own process started, and opens another. Lost disks return only with new processes. That also covers the [remaining case of `--intact`](intact-recovery-reveals-offsets.md).

Withholding offsets until step 3 was rejected, because step 2 would miss keys. So was a refusal by the members that know an offset: they have already endorsed.

The rule compares two replicas' clocks, so it assumes that they differ by less than the outage. It does not cover lost replicas that keep running, which step 1 forbids.

## Test

`TestSessionWhoseOffsetAListingRevealedAbortsIfTheLostDisksReturn` in `internal/replica/referee/inventory`, which fails without the fix.

## Cost

After a restart of all replicas, each create in progress needs another session, and counts as aborted.
