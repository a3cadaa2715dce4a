# A leader with a fast clock reported a reopening deadline after the vault's closing

## Found by

A model that tested the second fix of [a leader's wrong clock](wrong-clock-leader-judges-expiry.md).

## Symptom

Before the handover of a leader whose clock was two hours fast, `key close` printed a deadline that was two hours late. The vault closed on time.

## Cause

The deadline is derived from the time of the closing's latest record, which the leader sets.

## Fix

A leader whose clock is unconfirmed temporarily refuses a closing request. It still accepts a reopening.

Open: a step that such a leader records shows a late deadline until the next step. Proposing no step failed, because closings then stalled while all clocks kept jumping (`TestWallClockJumpDoesNotShortenTheDelay`).

## Test

`TestLeaderWithAFastClockReopensButStartsNoClosing` fails without the fix. `TestLeaderWithAFastClockDatesNoClosingStep` is an expected failure.

## Cost

A closing request waits for that leader's handover, or for its first samples.
