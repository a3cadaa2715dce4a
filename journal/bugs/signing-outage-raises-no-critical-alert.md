# A complete signing outage raised no critical alert

## Found by

A model that tested the alerts on a real Prometheus.

## Symptom

With both coordinators stopped, nothing signed, and only warnings fired.

## Cause

`KeyforgeKeysCannotSign` counts holders, and no metric covered the coordinators' links.

## Fix

The leader exports `keyforge_referee_coordinators_connected`, and `KeyforgeNoCoordinator` is critical.

## Test

`TestStatusSaysThatNothingCanSignWithoutCoordinators` in `internal/replica/referee` fails without the metric. `scripts/check-alerts` requires the alert.

## Cost

Administrators must install the new `alerts.yml`.
