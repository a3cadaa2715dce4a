# A canceled enrollment supplied the first export grant

## Found by

A model that tested the clients.

## Symptom

After a canceled enrollment and another with the same recovery key, all holders refused the `grant` of a lost key. The valid one was in `alternative_grants`.

## Cause

`loadChains` put the ledger's chain after all stored ones.

## Fix

Chains that the host never saw active follow the ledger's.

## Test

`TestReplacedChainGrantsExportsAfterARestart` in `client` requires that order.

## Cost

If a host missed an activation that a recovery then lost, that chain's grant is an alternative. For the same reason, the recovery key of a canceled enrollment still prints a grant, which holders refuse: the host cannot distinguish the two cases, and a refusal could block a rescue. An attempt refused a recovery key that is not the ledger's, unless the host had seen its chain active. It ended the expected failure, but `TestReplacedChainGrantsExportsAfterARestart` then got no grant for a lost key whose activation the host had missed, so it was undone. Two designs were rejected without being built:

- If creates waited for the activation's retention, as [reshares do](lost-pin-freezes-recorded-key.md), no key would pin a lost chain. The host cannot know that this held: it does not for a leader of 36c4681, a fork or `--accept-responses`.
- The audit log shows a cancellation, but not whether lost records enrolled the same keys again.

`TestGrantRefusesTheRecoveryKeyOfACanceledEnrollment` is the expected failure for that grant.

## Later fix

The host still cannot distinguish the two cases, so the tenant does: a chain that was never seen active gets no grant, and the refusal names `--unconfirmed-chains`, which restores the earlier behavior. No rescue is blocked. The expected failure is now a test of the refusal.
