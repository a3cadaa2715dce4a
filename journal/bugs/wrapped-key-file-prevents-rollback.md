# With key wrapping, a rollback stopped every operator

## Found by

A model that followed the upgrade guide with `key_wrap_command`, on real processes.

## Symptom

After step 4 and a rollback, every operator exited. None started again, whichever release the replicas ran.

## Cause

The supervisor assumed a plaintext key file until the selection. It removed the two wrapping settings from the previous program's configuration, and read the signing key for its probes without the wrapper. But the current program wrapped the file as soon as it ran, which is in step 4.

## Fix

The previous release is now 0.5.0, which reads and writes wrapped files. So the supervisor passes it every setting except `previous_program`, and its probe uses the wrapper. Both programs then treat the key file alike, and the special cases for `witness_directory`, `skip_link_transfer` and `trace_directory` are deleted too. Without that, an operator of 0.5.0 with its own `witness_directory` would have started on an empty store.

The 0.5.0 program keeps the bug for an upgrade from 0.4.0. Its nodes run again once they drop `previous_program` and the replicas run 0.5.0.

## Test

`TestLoadedClusterRollsBackAndUpgradesWithoutAFailedRequest` in `internal/testbed/compatibility` wraps one key file before the installation and the others during it. `TestPreviousProgramReceivesEveryOtherSettingResolved` is in `internal/tools/upgrade`. Both fail without the fix.

The reproduction script names versions 5 and 6. It passes in a copy that names 6 and 7.

## Cost

A node with `previous_program` runs `key_unwrap_command` once more when it starts.
