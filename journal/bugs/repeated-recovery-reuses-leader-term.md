# The leader of an abandoned log never stepped down

## Found by

A model that killed and repeated step 3 of the recovery, with real processes.

## Symptom

One replica had won an election on the log of an interrupted recovery. A repetition one second later started another log on the other four. Nothing committed until that leader was restarted.

## Cause

The repetition's restart term equaled the leader's term. The four acknowledged its heartbeats, which kept it leading, but their logs started beyond its last entry.

## Fix

A replica that has only the start of a log ignores the appends and heartbeats of a peer on an earlier one. Raising the term in the rebuild would not suffice, because the leader's term can be any higher one.

## Test

`TestLeaderOfAnEarlierLogStepsDownForAQuorumOnALaterOne` fails without the fix.

## Cost

None.
