# The simulation interrupted a restore that had to succeed

## Found by

Seed 8324 of 10,000, at 624e7889.

## Symptom

"at most f witnesses are faulty or empty: restore on referee-4: the machine crashed during the restore".

## Cause

The replacement of referee-4's key was pending at the disaster. It continued once the first restore of the attempt without faults had listed the new key. One second later the simulated owner installed that key and restarted the machine, on which the second restore was running. The product had refused nothing.

## Fix

If a restore of that attempt is interrupted during a key replacement, the administrators repeat the restores once. The repetition must succeed, and a refusal is never repeated.

## Test

`TestAdministratorsRepeatARestoreThatAKeyReplacementInterrupts` fails without the fix. The seed passes at 624e7889 with only this fix.

## Cost

None.
