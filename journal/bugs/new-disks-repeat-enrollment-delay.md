# Holders with new disks repeated an enrollment's delay

## Found by

A model that tested the clients on real processes.

## Symptom

11 operators got empty data directories during the delay. After the activation no vault of the tenant signed for almost another delay, while every status showed a usable key.

## Cause

A holder counts the delay from when it learns of it, and replicas announced every running delay to each operator that connected.

## Fix

Replicas announce a delay only in its first minute of [service](../delays-and-outages.md), or the first twentieth of a shorter delay. A holder that comes later relies on the certified start, as one that joins after the end always did. Its own count guards against replicas with wrong clocks, and compromised ones could always omit the announcement.

## Test

`TestHoldersWithNewDisksDoNotRepeatTheEnrollmentDelay` in `internal/replica/referee/signingservice`.

## Cost

An operator that is offline during that minute no longer counts on its own clock.
