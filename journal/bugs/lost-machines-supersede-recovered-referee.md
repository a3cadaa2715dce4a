# Lost machines that rebooted stopped the recovered referee

## Found by

A model that tested the fixes of the recovery.

## Symptom

The ledger held the lost machines' addresses from `admin set-address`. When they rebooted after a recovery at new addresses, all five recovered replicas exited as superseded, and every operator stopped at a fork.

## Cause

The [fallback to the configured address](moved-replicas-block-recovery.md) ended as soon as the recorded one answered, also if a recovery had followed that record.

## Fix

Nodes [prefer the configured address](../addresses-after-a-recovery.md) to one that precedes a recovery, and stop dialing that once the configured one has answered. The manual tells administrators to disable the lost machines.

## Test

`TestRecoveryUsesConfiguredAddressesIfTheRecordedOnesFail` in `internal/testbed/e2e`, and `TestAddressesThatPrecedeARecoveryAreMarked` in `internal/pool/leaderlink`. `TestRecoveryUsesRecordedAddressesIfTheConfiguredOnesFail` guards the recovery in place, which worked before. A replica that awaits its recovery [was fixed later](lost-machine-stops-waiting-replica.md).

## Cost

A message type, and the file `NAME.addresses`. A link to a moved node is redialed up to twice during a recovery. Operators and coordinators of earlier releases learn no address from a replica that awaits its recovery. A replica with a recorded recovery and address reads the later actions at its start and at each move.
