# A repeated `operator init` generated a new key for a missing key file

## Found by

A model that tested the operators' tools.

## Symptom

After a key file was destroyed or lost, `operator init --count` gave that name a new key without saying so, and overwrote its join request. The ledger knows the name by another key.

## Cause

The command took every absent key file for a new operator.

## Fix

It skips an operator with a warning if the directory holds its join request or data directory, but no key file. It fails only if it skips all, so that a larger `--count` still adds operators beside a retired one.

## Test

`TestOperatorInitDoesNotReplaceAMissingKeyFile` in `internal/tools/cli`.

## Cost

To generate a key again before the admission, the join request must be deleted too.
