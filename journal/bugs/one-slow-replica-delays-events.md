# One slow replica delayed events without bound

## Found by

A model that tested the clients and connectors.

## Symptom

With 100 KB/s to the leader and four fast links, `event list --follow` printed the last of 600 events 55 s late, and reported no outage.

## Cause

Only the preferred replica supplied the records. Each byte counted as progress, so nothing was hedged, and the pages shrank to stay within the outage timeout.

## Fix

The client remembers slow pages, and takes the next from a replica that may be faster. A page that takes 3 s, and twice as long as the previous one, moves once. The keys that verify an event come from the same replica. See [the design](../two-replica-reads.md).

## Test

`TestOneSlowReplicaDoesNotDelayEvents` fails without the fix, and `TestPageOfEventsMovesToAnotherReplicaOnlyOnce` covers the timeout. The first case now has no lag.

## Cost

If all links are so slow that the first page takes over 3 s, those 3 s are lost.
