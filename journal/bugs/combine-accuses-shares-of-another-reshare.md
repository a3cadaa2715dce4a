# `share combine --key` called the shares of another reshare invalid

## Found by

A model that tested a disaster during disputed reshares.

## Symptom

The command yielded the key, but warned that honest holders' shares were invalid.

## Cause

After a recovery, holders export several sharings with one generation number. Once one share matched the commitments, every share with that number had to.

## Fix

A reshare's share that does not match is called invalid only if it names the ledger index of the commitments. Any other gets a note that it may belong to another reshare. Grouping by transcript digest was rejected: a holder could put an honest sharing's digest on a matching share.

## Test

`TestCombineAccusesNoShareOfAnotherReshareWithTheSameGeneration` in `internal/tools/cli` fails without the fix.

## Cost

A forged share of a reshare that names another ledger index gets only the note. It is still named and left out.
