# `status` named no cause while holders with fast clocks refused to sign

## Found by

A model that tested the clients.

## Symptom

With 11 holders' clocks six minutes fast, nothing signed. `status` exited with 0 and named no clock.

## Cause

Such a holder finds every authorization expired, and only the replicas' clocks were compared.

## Fix

The leader sends its `ClockSample` to each operator of this release every 30 s, which responds with its own. `status` names operators that differ by more than a minute. It fails if more than 10 of every 31 online operators differ by five minutes. A field in the heartbeat was rejected, because earlier releases must decode that. `key check` still succeeds: it tests possession, and the shares are intact.

## Test

`TestStatusNamesOperatorsWithWrongClocks`, which shifts the samples. It was not run with real processes.

## Cost

Two small messages per operator in 30 s. An operator of an earlier release is not checked.
