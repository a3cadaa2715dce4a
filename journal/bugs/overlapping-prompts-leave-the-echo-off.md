# Overlapping prompts left the terminal's echo off

## Found by

A model that tested the proxy on a terminal.

## Symptom

Two calls ran key commands that prompted for a PIN. The first was answered, and the second timed out. The echo then stayed off.

## Cause

Each command saved the terminal's settings at its start, and restored them when it was killed. The second had saved those of the first prompt.

## Fix

Overlapping commands share the settings from before the first of them.

## Test

`TestKilledPromptThatOverlapsAnotherLeavesTheEchoOn` fails without the fix, and the script passes.

## Cost

None.
