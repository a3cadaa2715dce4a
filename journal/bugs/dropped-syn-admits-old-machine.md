# A dropped SYN let a replaced machine take over, and lost a key

## Found by

A model that followed a lead from the review of the [objections](../machine-generations.md#objections), with real processes.

## Symptom

In the control of `old-release-machine-loses-key`, a packet filter dropped the replacement's SYNs until its four peers started, as a rebooting host does. In 5 of 5 runs the replacement exited, and `key get` exited with status 4.

## Cause

The old machine waits 750 ms for an objection. The replacement had one pending connection attempt per peer, and the kernel retransmits its SYN only after 1 s.

## Fix

A node that listens starts another attempt every 200 ms while the earlier ones have no result. A longer wait would delay every cold rejoin, and a shorter connect timeout would fail on slow links.

## Test

`TestDroppedSYNDelaysTheResultByOneInterval` fails without the fix. The script with the packet filter passed 8 of 8 runs. It needs a network namespace, and is not in the repository.

## Cost

Up to ten pending sockets per silent address on a replica or coordinator. Operators and clients dial as before.
