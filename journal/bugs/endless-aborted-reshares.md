# A key with too few epoch secrets was reshared forever

## Found by

A model that read the repair planner.

## Symptom

If 11 holders run with key files that lack a key's epoch, each registers a new one. The planner then reshared the key for that rotation, with only 20 possible dealers. Every session was aborted, and every pass repeated it, so the ledger grew without a bound: by 25 sessions per key in two minutes, in the test.

## Cause

The planner's only precondition was that 21 holders are reachable.

## Fix

After five aborted sessions, which the ledger counts, each repair of the key first needs a possession check in which 21 holders prove. A check writes no record, and its failure makes `status` name the key. A backoff was rejected, because it would only slow the growth, and would delay the repair once a key file is restored.

## Test

`TestKeyWithTooFewEpochSecretsIsReportedAndWaitsWithoutSessions`, which also changes the leader and restores one key file.

## Cost

One round trip before such a repair, or 3 s if a reachable holder is silent. While a key is stuck, the leader checks it in each pass, within `repair.rate`. Not measured.
