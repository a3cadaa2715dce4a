# Replicas check every share of a unanimous key

> **Superseded in part** by [workers](workers.md): an endorsement is an acknowledgement, with its basis.

## Problem

A member checks its joint share, and a [combination](joint-check.md) whose weights and expected value come from the coordinator. A colluding coordinator chooses equal weights, so two dealers' errors cancel and both qualify. The key is usable, but the cheat is never convicted.

## Options

| option | outcome |
|---|---|
| Every member checks every dealing | Five times the CPU time per key. Not built |
| A sample of members gets the bodies | A cheater passes with a noticeable probability. Not built |
| The follower that archives the dealings checks them | The coordinator selects that follower, and can send it nothing. Not built |
| The [combination of pads](cheaper-disputes.md) of a dispute, checked by both verifying replicas | Built, from version 5 |

## Why it is sound

Let e(d, i) be the error in dealer d's share for member i, so that Q(d, i) = (pad(d, i) + e(d, i))·G.

- Member i signs the seed and (Σ w(d)·pad(d, i))·G. A replica verifies that signature over its own seed and Σ w(d)·Q(d, i). It is valid only if both have the same headers and Σ w(d)·e(d, i) = 0.
- The replica checks each body against its header, and each header against the certificate. So the headers fix every error. The weights have 128 bits and are hashed from all headers, so a nonzero error passes with a probability of 2⁻¹²⁸ per attempt. The coordinator supplies no value that enters the equation.
- The check is part of `BuildKeys`, the only source of a replica's signature of a key record.
- A failed check convicts nobody. It starts a dispute with the certificate's dealings, in which the victim finds evidence by the existing rules. So a restart, an old disk or a duplicate process can cause no verdict, and a false basis costs as much as an invalid endorsement.
- The signed point is one that anyone computes from valid dealings, and only its signature is sent. It reveals nothing about a pad.

The draft's digest covers the basis. Otherwise a member could send the early verifier another basis than the coordinator, and make the leader suspect that verifier.

The coordinator's own check remains. Sessions of versions 3 and 4 need it, and it makes the victim request the dealings, which convicts a dealer also if no certificate is ever submitted.

## Limits

Sessions of versions 3 and 4 still rest on the coordinator's check, because released members sign no basis.

The replicas verify the aggregate proof of possession, and not the single proofs in the bodies. A dealer that gives a colluding coordinator a valid proof beside a body with an invalid one is therefore not convicted. No share and no key depends on that copy.
