# A node with `previous_program` could stay offline without an error

## Found by

A model that reviewed the upgrade steps for repetitions and moved replicas.

## Symptom

In two cases, a node served nothing from its installation until the referee switched, and step 3 could count it as ready:

1. Step 2 ran twice, so its `cp` overwrote the previous program with the new one.
2. Three of the replicas' addresses in its configuration were outdated.

## Fix

The supervisor passes its protocol version in the child's environment, and a child of that version exits with an error that names the setting. Comparing the files would miss another build of the same release, and `keyforge version` prints "(devel)" for every build without version control data. The manual uses `cp -n`.

For the second case, the supervisor at first only logged the addresses that fail. Replicas of the previous release reveal recorded addresses only over a link. Following the majority of the responding replicas was rejected, because one compromised replica could then start the previous program on data of the new version.

Two replicas now suffice, if none reports this release in three consecutive probes.

## Test

`TestThisReleaseRefusesToRunAsThePreviousProgram`, `TestSupervisorWarnsOnceOfAddressesThatPreventAQuorum` and `TestSupervisorFollowsAMinorityThatNoReplicaOpposes`.

## Cost

A node that reaches only two replicas never stores the selection. If both are compromised, they can start its previous program, which refuses the newer data. They could already withhold the others' addresses from it.

With four outdated addresses, or three and an upgraded follower among the other two, a restarted node still waits for the upgrade.
