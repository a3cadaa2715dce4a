# An empty flag was taken for an absent one

## Found by

A model that tested the clients.

## Symptom

With an unset shell variable, `admin revoke-tenant --certificate ""` revoked the current certificate, and `--output ""` committed a change instead of writing a proposal. Likewise `sign --merkle-root ""` signed under the BIP 86 key, and `--profile ""` used the environment's profile.

## Cause

Commands tested a flag's value, and only two tested whether it was given.

## Fix

The three programs refuse an empty or blank flag value, and an empty argument, before any command runs. A hexadecimal flag other than `--message` also refuses `0x`. Two kinds of flag stay exempt, because their empty value has its literal meaning: `key list --after`, and a daemon's settings.

## Test

`TestEveryCommandRefusesEmptyValues` in `internal/tools/cli` visits every flag of every command. `TestOnlyAMessageMayHaveZeroBytes` covers `0x`.

## Cost

A script that passes an empty flag to get the default must omit the flag.
