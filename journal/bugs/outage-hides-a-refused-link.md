# An outage hid the refusal of a replacement

## Found by

A model that tested the [link bindings](../link-bindings.md).

## Symptom

While 11 of 31 witnesses were paused, a refused replacement exited with status 3 and the text of one that is in effect. The leaked key signed when they returned. The offline machine ran 0.5.0, or another link had taken effect while it signed.

## Cause

The referee sends no refusal from an uncertified ledger. Bindings added two refusals that the SDK had not anticipated.

## Fix

While a submission waits, the SDK reads the uncertified link from two replicas every 2 s. It fails at once if another link excludes its own. If it has never seen its own, the final error says to repeat the request now, whatever the cause. It does not submit a link without a binding that the ledger requires.

A first attempt let the API skip the certified barrier before that refusal. The script still failed, because the output gate withholds it too, so that no recovery can contradict a response. That rule stays.

## Tests

`TestReplacementReportsItsRefusalDuringAnOutageOfTheWitnesses`, `TestReplacementDuringAnOutageSaysWhetherItsLinkIsCommitted`, and the last step of `TestOfflineMachineWithoutBindingsSignsUntilTheTenantHasOne`. The script passes with both triggers.

## Cost

Reads during a submission that takes more than 2 s. A command that ends before its first such read asks for a repetition that it may not need.
