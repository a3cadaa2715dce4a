# `referee backup` repeated a wrong PIN

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

A failed command of the certificate's key ran again every 10 s, without end under `--follow`. The error blamed the replicas.

## Cause

The archiver has its own retries, and only the SDK's treated `ErrCertificateCommand` as permanent.

## Fix

The archiver returns that error, unless the command has timed out.

At first it did so under `--follow` too. One passing failure then ended the backups, and the systemd unit, which restarts after 5 s, repeated a wrong PIN faster than before. A failed signature of a backup's record was also repeated every second.

A following archive now stays, and waits a minute, then an hour, and then twice as long each time, up to a day. It goes on copying while only its records fail. The delay is not in the certificate's source, because an hour is too long for an SDK that signs.

At first only an hour without a failure reset that delay. A model that tested it saw a command fail once, sign a record, fail again, and then wait an hour. A record's signature now resets the records' delay, unless the certificate's command fails at its submission: with `--key`, that can be another device (`TestSignatureOfAnotherKeyKeepsTheCertificatesBackoff`). A certificate signs once a day, so its delay needs no such reset.

## Test

`TestCertificateCommandIsRepeatedOnlyAfterItsTimeout`, `TestSuccessfulSignatureResetsTheBackoff` and `TestFollowingArchiveOutlastsAFailedCommandAndRarelyRepeatsIt` in `internal/replica/archive/archiver` fail without the fixes.

## Cost

A device that fails for over a minute stops the archive for at least an hour, unless someone restarts it. `KeyforgeArchiveBehind` fires meanwhile. A wrong PIN is tried for the third time after an hour, and for the tenth after three days, so an ignored alert can still lock a device.
