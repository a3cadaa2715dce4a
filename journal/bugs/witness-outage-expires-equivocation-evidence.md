# A witness outage of three minutes let an equivocating dealer escape

## Found by

A model that tested the core on real processes, with a worker that showed two members a second header.

## Symptom

The sessions closed at the start of a witness outage of 190 s. Afterwards their keys were issued, and there was no verdict. After an outage of 20 s, the dealer was ejected at once.

## Cause

A member deletes a session without an outcome, and its stored headers, after three checks a minute apart at which its outcome stream is current. But the stream ends with the certified entries. Without witnesses, or without a leader, replicas keep answering with that prefix, so "current" said nothing about the session.

## Fix

For a session with stored headers, a check counts only if the stream has also advanced since the previous one. The referee has then certified entries in three separate minutes without an outcome of that session, which it aborts within two.

## Test

`TestHeaderOutlastsAWitnessOutage` in `internal/replica/referee/verdicts`, with and without a restart of the member. Both fail without the fix. `TestHeaderRowOfAnEarlierReleaseIsRestoredAndExpires` expected the expiry on an idle ledger, and now expects it at the same times on a growing one.

## Cost

While the ledger does not grow, a member keeps the headers of a session that a compromised replica has invented, or that a last resort has lost. Each replica's quota of sessions bounds them.
