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

## The result was still mutated

Seed 8530 failed again at ebe62324. The first coordinator completed its attempts, but a mutated copy still preceded 30% of its results. The leader takes one result per run, found 33 of them invalid, and suspected that coordinator each time. So neither coordinator was honest, and twelve requests reached their timeout of 25 s. Requests that the clients had abandoned filled the tenant's share of the limit, and later ones waited for more than the clients' 5 s.

The first coordinator now also sends no mutated result of an ECDSA run, which `TestFirstOfTwoCheatingCoordinatorsMutatesNoECDSAResult` checks. It still mutates Schnorr results. With that change on 324f5ae0, the seed converges 7.4 s after the faults. The checker and the clients are unchanged.

| other change, alone | seed 8530 |
|---|---|
| Clients cancel an abandoned request | Passes, but that also hides [a bug of the limiter](pacing-outlasts-an-outage.md) |
| The fix of that bug | Fails as before |
