# An extended wait delayed a verdict

## Found by

A model that ran `cheaters-cpu-starved` once after the [extended waits](../extended-waits.md). The slowest ejection took 1.53 s, where the limit is 1 s. Release 0.5.0 took 1.01 s on that day. No release had the bug.

## Symptom

In virtual time, a malformed dealing in a busy cluster ejected its dealer only after the runner's wait for another, silent dealer, which is up to 1 s.

## Cause

A runner without idle cores validates the dealings in one batch, when the first round ends. The verdict for an invalid share does not wait for the second round's extension, since acknowledgements are verified at the ordinary timer.

## Fix

While the first round is extended, the runner validates each dealing at most 100 ms after its arrival.

## Tests

`TestExtensionDelaysNoVerdictForAMalformedDealing` fails without the fix. `TestExtensionDelaysNoVerdictForAnInvalidShare` passed before, and guards the second round. The scenario was not repeated on an idle machine, so it is not shown that this was its only cause.

## Cost

A session that is extended beyond 100 ms validates in two or more batches.

## What remains

The victim of an invalid share is sent the headers only after the first round, so an extension delays that cheat's delivery.

Colluders that take turns delay every key of a busy cluster. With five colluders among 16 members, each 400 ms late in every fifth session, none of 100 sessions took less than 484 ms (`TestKnownIssueColludersThatTakeTurnsExtendEverySession`).

**No rule of the runner can fix that and keep the extension.** On saturated processors, one to six honest members are that late in almost every session, each in a small part of its own sessions. A runner sees the same times in both cases. Charging successful waits to its debt, or lowering the score's limit, would leave out those honest dealers again: 0.8 to 4.1% of them, where 0.1% is allowed.
