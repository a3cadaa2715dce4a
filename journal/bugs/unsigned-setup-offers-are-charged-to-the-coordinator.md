# Unsigned setup offers are charged to the honest coordinator

**Open.** There was no time for a fix.

## Found by

A model that tested real processes with cheating signers.

## Symptom

Ten members that sent unsigned offers made an ECDSA signature 7 to 15 times as slow.

## Cause

`answerOffer` in `signing/setup_exchanger.go` charges the relaying coordinator 18 ms before it verifies the offer, and the sender nothing for a refused one. A coordinator's share is 0.4 cores, so 22 offers a second exhaust it, and it relays 50 per sender. The holder then drops honest offers and replies too, and a signature that lacks setups needs the fresh pass.

In virtual time, two senders took a signature of three signers from 67 ms to 133 ms and a fresh pass, whose computation the model does not count. Both effects disappear if the 18 ms are charged only for an authentic offer.

## Fix to try

Charge the setup's cost after the verification. The coordinator should also verify an offer before it relays it, so that an unsigned offer at a holder is always the coordinator's own fault. Check replayed offers too, which are signed but refused.

## Test

`TestKnownIssueUnsignedSetupOffersDelayAnECDSASignature`.
