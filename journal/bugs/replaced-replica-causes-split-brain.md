# The old process of a replaced replica voted beside its replacement

## Found by

A model that tested replication with real processes.

## Symptom

A paused replica was replaced, and resumed later. After two routine restarts and a partition, both sides had a leader. An issued key was not found, and the ledger stayed forked.

## Cause

Peers remembered a superseded boot only in memory, and confirmed whichever boot had answered a challenge last. Their notice to the old process went out on the dialed link, which leads to the replacement.

## Fix

Boots have a signed, stored order: see [one process per replica](../one-process-per-replica.md), which also lists the rejected designs. The notice goes out on all links.

## Test

`TestReplacedProcessNeverVotesAgain` hides every notice, and restarts peers singly, together, and with old and empty disks. With the check of the order removed, all its cases elect a leader that lacks acknowledged commands. `incarnation_test.go` also covers the relay by one peer, forged incarnations and replaced keys.

`TestStaleBackupsDoNotOutvoteSurvivingDisk` assumed that a power loss keeps an unsynced write, which held only for its sequence of random numbers. It now waits for the sync.

## Cost

An announcement grows by about 390 bytes, and any other replication message by one. The log store has one more key, which older builds ignore. A process of an older build is not protected once its peers have restarted. Speed was not measured.
