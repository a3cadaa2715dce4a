# `referee backup` repeated a wrong PIN

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

A failed command of the certificate's key ran again every 10 s, without end under `--follow`. The error blamed the replicas.

## Cause

The archiver has its own retries, and only the SDK's treated `ErrCertificateCommand` as permanent.

## Fix

The archiver returns that error, unless the command has timed out.

## Test

`TestCertificateCommandIsRepeatedOnlyAfterItsTimeout` in `internal/replica/archive/archiver` fails without the fix.

## Cost

`--follow` exits if the command fails at the daily renewal. A supervisor that restarts it repeats the command.
