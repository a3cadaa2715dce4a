# The hang timeout ended a working test on two cores

## Found by

A model that ran the README's test command in a fresh clone, pinned to two cores of a busy machine.

## Symptom

`TestKeysSurviveReplacementOfWholePool` failed with `context deadline exceeded` in its final checks, in two of two runs. Every other test passed.

## Cause

Each end-to-end test has 2 minutes, which are meant to end a hang. This one creates keys for as long as the replacement takes, and then exports, checks and signs with each, so its work grows on a slow machine. With a longer timeout it passed in 145 s.

## Fix

The timeout scales with the shortfall of cores: 8 minutes on two, and unchanged on 8 or more.

## Test

The test itself, under `taskset` with two cores.

## Cost

A hang takes up to 16 minutes to fail on one core.
