# Unsigned setup offers are charged to the honest coordinator

## Found by

A model that tested real processes with cheating signers.

## Symptom

Ten members that sent unsigned offers made an ECDSA signature 7 to 15 times as slow.

## Cause

`answerOffer` in `signing/setup_exchanger.go` charges the relaying coordinator 18 ms before it verifies the offer, and the sender nothing for a refused one. A coordinator's share is 0.4 cores, so 22 offers a second exhaust it, and it relays 50 per sender. The holder then drops honest offers and replies too, and a signature that lacks setups needs the fresh pass.

In virtual time, two senders took a signature of three signers from 67 ms to 133 ms and a fresh pass, whose computation the model does not count. Both effects disappear if the 18 ms are charged only for an authentic offer.

## Fix

The holder charges the coordinator the 18 ms only for an authentic and new offer, which the sender's own share limits. An unsigned or replayed offer costs it 0.2 ms, which covers the verification. Ten senders at the coordinator's limit then use a quarter of its share.

A check at the coordinator was not added. It would cost a signature per offer there, and could not recognize a replayed one.

## Test

`TestUnsignedSetupOffersDelayNoECDSASignature` was the expected failure.

## Cost

The charge follows the computation, so a coordinator can exceed its share once by one authentic offer of each peer.
