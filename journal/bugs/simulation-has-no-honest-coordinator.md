# The simulation required an ECDSA signature of two lying coordinators

## Found by

Seeds 3854, 5514 and 8530, at bdbd146f. A model read their logs.

## Symptom

90 s after the faults, "the task sign with {tenant ecdsa} is pending". Each log has 400 to 630 rounds that timed out, at both coordinators.

## Cause

Each seed drew both coordinators as cheaters, with a mutation rate of 0.3 and a behavior of runners (`frame-dealer` or `split-views`). `isSigningPromised` exempts only `stall` and `cheat-signing`, so it took them for honest. But until the end of the run, a mutated copy preceded 30% of their messages.

ROAST survives that, because a Schnorr attempt needs two messages per signer, and attempts run side by side. An ECDSA attempt needs nine, and all signers in every round. A holder keeps the first copy of a part, a join request with a higher sequence number ends its join, and it ignores a request while it computes the previous one. So few attempts completed, and each failure doubled a timeout. The same seeds had completed one to five other ECDSA signatures.

The product is not at fault. It promises a signature only with an honest coordinator, and one that can alter messages can also drop them.

## Fix

If both coordinators still cheat after the faults, the first coordinator sends no mutated copy of the three messages that drive an ECDSA attempt. It still mutates all others, and the second coordinator all of its messages. The checker is unchanged, and still requires every signature. Exempting these seeds in `isSigningPromised` would have dropped the requirement for Schnorr signatures too.

## Test

With only this change on bdbd146f, the three seeds converge 2.8, 8.1 and 9.4 s after the faults. Later commits give these seeds other schedules.
