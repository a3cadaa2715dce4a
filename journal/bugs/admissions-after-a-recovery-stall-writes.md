# Admissions after a recovery stalled writes

## Found by

A model that tested recoveries on real processes saw it once. Another reproduced it in virtual time.

## Symptom

Long after a recovery, eight operators were admitted and started together. Nothing was acknowledged for 12 s.

## Cause

A witness stores no segment until 11 s after it has accepted a term, so that [the old replicas' read leases](../read-leases.md) end. A new store accepts the recovery's term at its first start, however old that is. Once a quorum needed such stores, every write waited for them.

## Fix

The certified record of the recovery ends the wait. Replicas sign it only after a quorum of witnesses has stored it, and those have completed the wait. Every replica sends that record on each new link.

## Test

`TestAdmissionsAfterARecoveryDoNotStallWrites` fails without the fix, after a recovery without a loss and after a last resort.

## Cost

None.
