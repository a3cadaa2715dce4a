# The test command timed out on two cores

## Found by

A model that ran the README's test command on two cores.

## Symptom

`internal/testbed/e2e` reached Go's default limit of ten minutes for a package, and `cmd/keyforge` took nine. No test failed.

## Cause

The regression tests with real processes add up, and two cores run few of them at once.

## Fix

The README's command and CI pass `-timeout 1h`. No test's own timeout changes.

## Test

The command itself, under `taskset` with two cores.

## Cost

A test that hangs without its own timeout is reported later.
