# A firewall on the leader's link port still stopped signing

## Found by

A model that tested the replicas under partial partitions.

## Symptom

A stateful firewall at the leader dropped new connections to its link port. After the coordinators had restarted, nothing signed, and the leader kept leading.

## Cause

The relaying replica opened a new TCP connection to the same port, instead of using its link.

## Fix

The relay continues the [tunnel](../tunnels.md) over its link, and the target accepts it inside its process. A relay keeps one such tunnel per coordinator and target, so that one coordinator cannot use up those for the API.

## Test

`TestBlockedPathsToTheLeaderStopNoSignature` now also blocks the other replicas' dials, and fails without the fix. The finder's script passes. The limit per coordinator has no test.

## Cost

A relayed link shares the link that carries Raft, and needs an upgraded target. Eight relayed coordinators would take all of a relay's tunnels to that replica. Not measured.
