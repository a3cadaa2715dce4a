# `share combine --key` failed with the key file of another sharing

## Found by

A model that read the clients.

## Symptom

After a reshare, one invalid share failed the command despite `--key`. If a restore had reused the generation's number, it called every honest share invalid.

## Cause

The commitments were matched to shares by the generation's number alone, and their failure had no fallback.

## Fix

Commitments that match no share are not used. They still give the threshold, with which the command tries up to 5,000 subsets, the largest first. That covers three invalid shares of 31. The result is checked against the public key. The search accuses no share, because two invalid ones can make an honest one look invalid.

## Test

`TestCombineWithTheKeyFileOfAnotherSharing` in `internal/tools/cli`.

## Cost

A failing command tries those subsets first. More invalid shares need the key file of their own sharing.
