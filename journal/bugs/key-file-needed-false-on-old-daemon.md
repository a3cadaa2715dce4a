# The CLI allowed destroying the key file of an old daemon

## Found by

A model that tested the rolling upgrade.

## Symptom

For a daemon of cb8afe3, `operator status --json` printed `"key_file_needed": false`, even if the operator was active.

## Cause

That daemon does not send the field, and the CLI printed its zero value.

## Fix

The daemon also sends `final_erasure_certified`. Without it, the control client sets `key_file_needed`, and replaces a removed operator's advice. Defaulting the field to true would not suffice, because a daemon of 36c4681 [clears it without proof](key-file-destroyed-early.md).

## Test

`TestKeyFileIsNeededUnlessTheDaemonHasProof`.

## Cost

A retired operator must run this release to get the permission.

## Removed after 0.5.0

The override and its test are deleted. Every daemon from 0.4.0 on sets the field itself, and `previous_program` runs only the previous release.
