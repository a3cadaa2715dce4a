# `keyforge up` printed "ready" for an operator that was not admitted

## Found by

A model that tested the administration.

## Symptom

`operator init --template` dropped `[telemetry]`, and `up` printed "ready" before the key file had an epoch. The backup that the manual asks for next restored no share.

## Cause

The listener was cleared so that operators would not share it, and a node without one counted as ready.

## Fix

New operators get consecutive unused ports from that of the template. A template that names another operator still gives no listener, because that operator uses it. `up` asks an operator without a listener through its control socket.

## Test

`TestAddedOperatorsListenOnFreePortsFromThatOfTheTemplate` and `TestOperatorWithoutAListenerIsAskedThroughItsControlSocket`.

## Cost

None.
