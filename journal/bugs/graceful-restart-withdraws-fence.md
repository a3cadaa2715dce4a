# A graceful restart withdrew the replica's fence

## Found by

A model that tested replication with real processes.

## Symptom

With two replicas down, SIGTERM and a restart of a third often left it waiting for all five, so the referee stopped. So did a second crash right after a rejoin. After SIGTERM to all five, `recover --intact` was often refused.

## Cause

- The daemon closed its links while the node still ran, so the node took its peers for down. A third such peer emptied its [fence](../rejoin.md#fences) at the remaining witness. With all five running, the first two were stored as fenced.
- A new boot promised its first fence only 600 ms after its start, once it ran. Until then the witnesses held none for the next boot.

## Fix

- The node stops before its links close, and a stopped node ignores disconnections.
- When a third peer goes down, the current fence stays for 2 s. That covers a machine that loses its network just before its process. Keeping it for good would bind the replica after both witnesses have failed in turn.
- A boot that a fence has admitted renews that promise at once, before it copies anything. The bounds are those of its poll, because its own log may be empty.

A boot that dies between its first handshake and that promise, which takes a few round trips and one sync, still leaves no fence. The witnesses cannot keep the earlier one instead: they cannot tell that the boot never ran.

SIGTERM to five machines over several seconds still leaves real fences of those that stopped first. `--intact` then needs a fourth replica, or three that stopped last.

## Test

`TestFenceSurvivesLinksThatCloseOneByOne`, `TestRepeatedCrashesBesideDownReplicasNeedNoAdministrator` and `TestInheritedFenceProvesNothingToLaggingWitnesses` fail without the fix. `TestStoppingReplicaFencesNoPeer` covers the daemon.

## Cost

No format changes. If both witnesses fail within 2 s of each other, the fence stays binding, as it did when they failed together.
