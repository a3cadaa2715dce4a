# JavaScript read one sequence for several replacements

## Found by

A model that tested Keyforge as a custodian would.

## Symptom

For a tenant with approvers, `sequence` in the audit's JSON was a number above 2^53.

## Cause

A link's sequence holds a policy epoch and a time, and `auditlog.Event` wrote it as a number.

## Fix

It is a decimal string, as in the API. So is `link_sequence` in the report of `keyforge-verify key`, which had the same fault.

At first, the Go types then refused the JSON that earlier releases had written, which the compatibility tests showed. They now read both forms (`TestSequenceIsReadAsAStringOrANumber`).

## Test

`TestSequenceSurvivesADoublePrecisionParser` fails without the fix. `TestStoredExportsYieldTheSameReports` now requires the exact digits of each stored sequence as a string, and compares all other numbers without rounding.

## Cost

A program that reads either field as a number must change. A string only above 2^53 would spare tenants without approvers, but would break their programs on the day that they add one.
