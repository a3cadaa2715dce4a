# The previous release skipped the selection, and lost an acknowledged key

## Found by

A model that upgraded a cluster of 70 operators. An early `admin submit` was refused with "kind is 63, which this build does not know", instead of with an unsupported version.

## Symptom

The administrators selected version 6, and a client created a key. All five replicas then lost their unsynced ledger writes, as in a power loss, and kept their Raft logs. The administrators rolled back. The replicas of c5569bf2 replayed their logs without the selection or the key, and continued at version 5. The new release then opened that ledger, and the key was gone.

The power loss was emulated by SIGKILL and a copy of each `state` directory from before the selection. SIGKILL alone did not hit the window in three attempts.

## Cause

c5569bf2 halts at the selection of an unknown version, but rejects a command that it cannot decode, and continues. Version 6 moved an action's binding from its nonce to the action kind 63, also for the selection. The existing test started the old program only on a ledger that had applied the selection, which it refuses for its head row.

## Fix

The selection keeps its binding in the nonce, and the leader refuses one with the kind 63. In the same experiment, the old replicas now exit with "administrators have selected protocol version 6", and the new release continues with the key.

**Every selection must be decodable by the release before it.**

## Test

`TestLoadedClusterRollsBackAndUpgradesWithoutAFailedRequest` requires that replicas of c5569bf2 decode the proposal and refuse its version. `TestSelectionIsBoundOnlyInAFormThatThePreviousReleaseDecodes` covers the binding and the refusal.
