# `-`, `~` and some URLs still became local directories

## Found by

A model that tested the refusal of URLs on real processes.

## Symptom

`referee backup --output` wrote, and would record, an archive in the working directory for `-`, for `~/archive` that no shell had expanded, as in a systemd unit, and for `s3:123456789012-backups/keyforge`. `share combine --output -` would have left a private key in a file named `-`. Conversely, the new check refused `--source-host fd00::5`, and `--ignore-columns "Note: internal"`.

## Cause

One pattern had to accept both paths and `HOST:PORT`, so it allowed any digit after the colon, and no IPv6 address.

## Fix

Values that are no paths are exempt by their placeholder, and settings by their type. A path may then have a colon in its first segment only in a time of day. A leading `~` or `$` is refused too, and no file or directory named `-` is created.

## Test

`internal/storage/fileio/url_test.go`, and `TestValuesThatAreNoPathsMayResembleURLs` in `internal/tools/cli`.

## Cost

A node whose configuration has a path with a leading `~` does not start until that path has the prefix `./`, which is where its data is.
