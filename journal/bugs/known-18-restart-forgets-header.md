# A restart lost evidence

## Found by

A model that read the protocol. Another one showed the first part on real processes.

## Symptom

A member that restarted between two headers of one dealer did not convict it. A coordinator that crashed while no leader had its evidence of an invalid partial signature let the signer escape.

## Cause

Headers and late headers were only in the member's memory, and followers dropped the coordinator's evidence.

## Fix

Members [store headers](../stored-headers.md) until the outcome, and late headers until they are settled. Every replica keeps the coordinator's evidence until the verdict.

## Test

`TestRestartedMemberDisqualifiesAnEquivocator`, `TestMemberThatRestartsAfterTheIssueConvictsAnEquivocator`, `TestLateHeaderSurvivesARestart` and `TestInvalidPartialSignatureEjectsAfterTheCoordinatorAndTheLeaderStop`. For even seeds, the simulation restarts an equivocator's victim.

## Cost

Each member writes about 4 KB and starts one sync per session, where it had one sync in 5 s. Syncs that overlap are merged, and no answer waits for them. Operators that share a disk with each other or with a replica will notice that most. Not measured.

A late header of a session that a restored ledger lacks is never settled. A restart no longer drops it, so it is repeated until 4,096 newer ones displace it.
