# Recorded addresses kept a referee from recovering at new ones

## Found by

Two models, which tested the administration and the restore.

## Symptom

Three or more replicas had once been moved with `admin set-address`. After a disaster, every configuration named new machines, and the recovery never served. `set-address` failed for lack of a leader.

## Cause

An address from the ledger replaced the configured one for good. The replicas dialed the lost machines as soon as they had the ledger, and only a leader can record another address.

## Fix

Every node dials the configured address while the recorded one fails, and returns to that as soon as it answers. After a recovery, [the order is reversed](../addresses-after-a-recovery.md). Links are authenticated by key. The two addresses are dialed concurrently, because one that drops packets takes 2 s to fail. A relay, a forwarded request and the peers' addresses in `GetStatus` follow the working link.

Rejected: ignoring recorded addresses while a recovery is pending. The links would close when it ends, before anyone can run `set-address`.

## Test

`TestRecoveryUsesConfiguredAddressesIfTheRecordedOnesFail` in `internal/testbed/e2e`, and `TestFallbackAddressServesOnlyWhileTheAddressFails` in `internal/network/transport`. The script `recovery-at-new-addresses-hangs` was ported to count a referee that only suspends creates as serving; it still shows the bug at 36c4681.

## Cost

Each node dials a failing address five times a second, and logs that once a minute. While a moved replica is down, nodes with an old configuration also dial its previous machine.
