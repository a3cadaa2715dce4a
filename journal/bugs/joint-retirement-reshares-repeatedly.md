# One command with many retirements reshared keys repeatedly

## Found by

A model that tested the administrators' tools.

## Symptom

`admin retire` with 25 of 61 operators took 2 s, and left 16 of 20 keys at generation 2.

## Cause

Each retirement is its own record, and now waits for the operators' confirmation. The repair started between two of them. Release 36c4681 had the same race, with a shorter command.

## Fix

The leader starts no repair for 2 s after a retirement. Urgent keys wait too: retiring operators are no live holders, so a long list makes most keys urgent.

One record for the whole list would need protocol version 5. Deferring the confirmations to the end of the command would only shorten the race.

## Test

`TestConsecutiveRetirementsReshareAKeyOnce` in `internal/replica/referee`.

## Cost

Repairs pause while the command runs, and for 2 s after it. A change of leader, or more than 2 s between two retirements, can still cause a second reshare.

`TestKnownIssueInterruptedRetirementsReshareAKeyTwice` shows both as expected failures.
