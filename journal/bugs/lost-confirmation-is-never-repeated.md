# A lost retention confirmation is never repeated

## Found by

Seed 9245 with `--disaster`, at 1ff232d8. A model then traced the replicas' confirmation counts.

## Symptom

After a recovery, a reshare was refused for 100 s, until the run ended, because it "would pin the key to an enrollment that a restore could still lose". All operators were connected, and had synced the enrollment.

## Cause

A replica sent one notice per record and link, and an operator one confirmation per sync. Network faults dropped confirmations without closing the links. The replicas then counted too few until the next retained record or a new link. Administrator actions and erasures wait for the same count. The wait of [lost-pin-freezes-recorded-key](lost-pin-freezes-recorded-key.md) made it visible to the simulation's clients.

## Fix

A replica that finds a record unconfirmed repeats its notice to the operators whose confirmation it lacks. They answer as they do on a new link, so no message, operator code or ledger rule changes.

The interval doubles from 5 s to a minute. It is not shorter because a notice can restart an operator's page request and its timeout.

## Test

`TestRecordIsConfirmedAfterMessageLossWithoutReconnection` and `TestRetentionNoticeIsRepeatedWithBackoff` fail without the fix. With the fix applied to 1ff232d8, the seed logs the same until 65 s, after the refusals began, and then passes. It has another schedule by now.

## Cost

While a record is unconfirmed, each replica sends one notice per interval to each connected operator that has not confirmed it. An operator that is still copying may request a page again.
