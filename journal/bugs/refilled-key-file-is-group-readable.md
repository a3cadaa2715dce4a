# A refilled key file was readable by its group

## Found by

A model that tested the restoration of key files on real processes.

## Symptom

The owner followed the manual, and replaced a deleted key file with `touch`. The daemon wrote its secrets into it with mode 0640.

## Cause

A replaced file keeps its group's permissions, and those came from the owner's umask.

## Fix

Before the daemon repairs a file, it removes the group's access. If it cannot, it writes nothing and keeps warning.

## Test

`TestFilledKeyFileIsOwnerOnly` in `internal/node/host`, which fails without the fix.

## Cost

A key file that was meant to be readable by its group needs `chmod` again after a repair.
