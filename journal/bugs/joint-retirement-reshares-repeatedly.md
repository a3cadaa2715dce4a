# One command with many retirements reshared keys repeatedly

## Found by

A model that tested the administrators' tools.

## Symptom

`admin retire` with 25 of 61 operators took 2 s, and left 16 of 20 keys at generation 2.

## Cause

Each retirement is its own record, and now waits for the operators' confirmation. The repair started between two of them. Release 36c4681 had the same race, with a shorter command.

## Fix

The leader starts no repair for 2 s after a retirement. Urgent keys wait too: retiring operators are no live holders, so a long list makes most keys urgent.

A new leader waits until 10 s after the time of the last retirement, because the command first has to find it.

Waiting 10 s after every retirement and every election was tried. It passes the test's pause of 3 s, but only moves the limit, delays every urgent repair, and fails `TestScanIsRepeatedAfterAReadError`. No timeout can tell a paused command from a finished one.

One record for the whole list would need protocol version 5. Deferring the confirmations to the end of the command would only shorten the race.

## Later fix

More than 2 s between two retirements still caused a second reshare. Protocol version 6 has [one record for the list](../current-keys.md#retirement), and the pauses are gone.

## Test

`TestJointRetirementResharesAKeyOnce` in `internal/replica/referee`, and the script `joint_retirement`.
