# A key file inside the data directory was accepted

## Found by

A model that read the manual beside the configuration's validation.

## Symptom

The manual requires `key_file` to be outside `data_directory`, but nothing checked that. After a disk error, the daemon and the manual both say to empty the data directory, which then deleted the signing key and every epoch secret. The same held for a replica's configuration file with `sealed_secret`, and for `NAME.authority` beside the key file.

## Cause

A missing check.

## Fix

`operator run`, `referee run` and `referee restore` refuse that layout, and say which files to move. The check compares inodes, and covers a symbolic link at either end. A coordinator has no data directory.

The check is not part of loading the file, because `operator status` and `share export` must still reach a running daemon of an earlier release. The daemon does not move the file itself, because it cannot edit every source of the setting, or know which volume is safe.

It cannot see files that the configuration does not name, such as another node's key file or a backup.

## Test

`TestDaemonsRefuseASecretInsideTheDataDirectory`.

## Cost

A node with that layout does not start on this release until its key file has moved. Earlier releases accept the new layout, so a rollback works.
