# A leading zero made a flag octal

## Found by

A model that used the commands as a custodian would.

## Symptom

`--change-index 010` sent the change to `m/1/8`, and `--after` with a padded cursor repeated events.

## Cause

pflag parses every integer with base 0.

## Fix

The shared command setup wraps every integer flag of the three programs in a decimal parser. Settings were already decimal.

## Test

`TestIntegerFlagsAreDecimal` in `internal/tools/command`, which fails without the fix.

## Cost

Values such as `0x10` and `1_000` are now usage errors. No document had offered them.
