# A timeout reported an outage instead of the refusal

## Found by

A test of the disk watermark on a loaded machine. `key create --timeout 15s` once failed with `referee unreachable`.

## Symptom

A request that the referee had refused throughout, for a full disk or an overload, could time out as `ErrUnavailable`. The text could say that no endpoint had responded.

## Cause

The SDK reported the last failure. One failed connection or one `NO_QUORUM` just before the deadline replaced the refusal. A replica shortens its wait for a quorum to the caller's remaining time, so a healthy one answers `NO_QUORUM` to an attempt that starts a few milliseconds before the deadline. The failed run kept no logs, so it may also have had a real outage.

## Fix

The refusal stays the cause until every link has failed, and the failures have lasted a second.

## Test

`TestTimeoutReportsAnOutageAfterARefusalOnlyIfTheOutageLasted` in `client`.
