# An immediate second recovery drops the activation of an enrollment

## Found by

Seed 376 with `--disaster`, at e5cdcfe9. A model traced its records.

## Symptom

A second disaster came 7 ms after the operators had followed a recovery from 156 entries. After a recovery from a backup of 41 entries, the tenants' enrollments were not active. The listing names their records.

## Cause

A returned record is on the current branch if its inclusion proof reaches the latest recovery. Operators get such proofs when they copy the records again, after that recovery. Here they had stored only the recovery, so the leader proposed it before its own predecessors. A recovery changes the scope of the clock readings, so the ledger rejected their activations. The last step of a closing has the same scope, which was not tested.

## Open

No fix was attempted. A record below the recovery's size could count as current without a proof, but after a fork or an earlier recovery it can be an abandoned one, which [must not come first](abandoned-records-displace-confirmed-ones.md).

## Test

`TestKnownIssueImmediateSecondRecoveryDropsAnActivation` is an expected failure. `TestSecondRecoveryReinstatesAnActivationFromBeforeTheFirst` passes with the same steps once the operators have copied the records again.

## Cost

None.
