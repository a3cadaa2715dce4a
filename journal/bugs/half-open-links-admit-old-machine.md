# Half-open links let a replaced machine take over, and lose a key

## Found by

A model that tested [the fix for dropped SYNs](dropped-syn-admits-old-machine.md) with real processes.

## Symptom

All four peers of a replacement lost power without closing their links. After 1.9 s they started beside the replaced machine: two that had missed the replacement, and two on snapshots. The replacement exited, and `key get` denied an issued key. After an outage of 8 s, the old machine exited instead.

## Cause

A node does not dial a peer to which it has a link. It detects a dead link at TCP's next retransmission, or after 4 to 5 s. The old machine waits 750 ms for an objection.

## Fix

None. The bug is open. It takes three old disks, and a replaced machine that was not disabled.

| option | why not |
|---|---|
| Wait longer than the link's timeout | A wait of 1.5 s already [failed tests](../machine-generations.md#rejected), and each cold rejoin would take over 5 s |
| Close a link after 500 ms of silence | It would close slow and lossy links |
| Dial a second link beside a silent one | It would probably work, and was not tried |

## Test

`TestHalfOpenLinksDoNotAdmitOldMachine` is an expected failure. It models the dead links as a partition of 1.4 s, so a fix in the transport needs another test.
