# Holders dealt to operators that a last resort had retired

## Found by

A model that read the operators' checks of a reshare. A test on the in-process cluster confirmed it.

## Symptom

Three replicas could have holders reshare a key to an operator that `referee recover --retire` had removed. Holders refuse that after any other retirement.

## Cause

Operators took removals only from retirement actions and verdicts.

## Fix

They also take the names in a last resort, without a grace period, because no session outlasts it. At its start an operator adds those of the latest last resort, which release 0.5.0 may have copied without them. Those of an earlier last resort under 0.5.0 stay unknown to an operator until it copies the ledger again.

## Test

`TestHoldersRefuseAReshareToAnOperatorThatALastResortRetired` in `internal/replica/referee/sessions`, and `TestStartAddsTheRetirementsOfALastResortThatThePreviousReleaseHasCopied`.

## Cost

None.
