# A leader with a fast clock reported a reopening deadline after the vault's closing

## Found by

A model that tested the second fix of [a leader's wrong clock](wrong-clock-leader-judges-expiry.md).

## Symptom

Before the handover of a leader whose clock was two hours fast, `key close` printed a deadline that was two hours late. The vault closed on time.

## Cause

The deadline is derived from the time of the closing's latest record, which the leader sets.

## Fix

A leader whose clock is unconfirmed temporarily refuses a closing request. It still accepts a reopening.

A leader dates each step by the replicas' median clock if its own is over a minute off, and records none while it lacks their samples. Proposing no step with a wrong clock failed, because closings then stalled while all clocks kept jumping (`TestWallClockJumpDoesNotShortenTheDelay`).

## Test

`TestLeaderWithAFastClockReopensButStartsNoClosing`, `TestLeaderWithAFastClockDatesNoClosingStep` and `TestLeaderWithoutClockSamplesRecordsNoClosingStep` fail without the fixes.

## Cost

A closing request waits for that leader's handover, or for its first samples. A step waits only for the samples, which come every second.
