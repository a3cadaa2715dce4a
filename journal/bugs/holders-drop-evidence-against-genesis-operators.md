# Holders drop relayed evidence against the operators of the genesis

## Found by

A model that tested [the relaying of evidence](received-cheat-is-lost.md) on real processes, before its release.

## Symptom

A signer sent an invalid partial signature while the replicas were down, and the coordinator crashed after it had relayed the evidence. No holder stored it, and the signer stayed in the pool. A signer that was admitted after the genesis was ejected.

## Cause

A holder takes only evidence against an operator, and searched `Genesis.Operators` for it. The daemon clears that list to save memory. The fixtures keep it, so their tests passed.

## Fix

`NewNode` copies the signing keys, and the daemon clears the list only afterwards. That also replaces the daemon's special case for the link transfer. The list's other readers in an operator's process run before the node exists, or fill a directory field that only coordinators use.

## Test

`TestDaemonTakesRelayedEvidenceAgainstOperatorsOfTheGenesis` fails without the fix.

## Cost

An operator keeps 32 bytes for each operator of the genesis, and as many again until it receives the first directory.
