# `status` named no problem while no operator reached a coordinator

## Found by

A model that tested the recovery.

## Symptom

With the links between operators and coordinators cut, nothing signed, and `status` listed no problem.

## Cause

The leader knew only its own links to the coordinators.

## Fix

An operator without any such link sends the leader a `CoordinatorNotice` every 5 s, and `status` names it. More than ten degrade the cluster. The exit status stays 0, as it does when all coordinators are down, because it says whether keys can be issued.

A model that tested the clients found that this missed a pool in which each half reached another coordinator. So an operator sends the notice while it lacks any link, and names those coordinators. The cluster is degraded if more than ten operators miss each coordinator that the leader reaches.

## Test

`TestStatusNamesOperatorsThatReachNoCoordinator` and `TestStatusNamesAPoolThatIsSplitBetweenTheCoordinators` in `internal/replica/referee`.

## Cost

While a coordinator is down, each operator sends the leader one small message every 5 s. Operators of earlier releases send no notice, and a leader of one logs it as malformed.
