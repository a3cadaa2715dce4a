# `status` named no problem while no operator reached a coordinator

## Found by

A model that tested the recovery.

## Symptom

With the links between operators and coordinators cut, nothing signed, and `status` listed no problem.

## Cause

The leader knew only its own links to the coordinators.

## Fix

An operator without any such link sends the leader a `CoordinatorNotice` every 5 s, and `status` names it. More than ten degrade the cluster. The exit status stays 0, as it does when all coordinators are down, because it says whether keys can be issued.

## Test

`TestStatusNamesOperatorsThatReachNoCoordinator` in `internal/replica/referee`.

## Cost

Operators of earlier releases send no notice, and a leader of one logs it as malformed.
