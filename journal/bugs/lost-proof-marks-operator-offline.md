# A lost proof of a recovery got a healthy operator recorded as offline

## Found by

The simulation, in seven of the first 2,000 or so default seeds at e0bc92bd, such as 420 and 730. It is a regression of [operators-deal-for-lost-machines](operators-deal-for-lost-machines.md). Real processes have not shown it.

## Symptom

After a recovery, a replica observed an operator as offline that it had reached for over 4 s.

## Cause

An operator ignores a replica, also its heartbeat requests, until it has that replica's proof of the recovery. If the proof was lost on a link that stayed open, only its repetition up to 10 s later ended that.

## Fix

An operator that ignores a message asks its sender for the proof, at most once a second. Answering heartbeat requests without a proof was rejected, because lost machines would then see a working pool again. A shorter repetition would cost every operator signature checks for ever.

## Test

`TestOperatorRequestsALostProofOfTheRecovery` fails without the fix. The seven seeds pass, but the new message changes their schedules.

## Cost

One new message, `ActionRequest`, which a replica of 36c4681 discards with a warning.
