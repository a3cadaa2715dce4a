# The committee draw

> **Superseded in part** by [sticky-committees](sticky-committees.md): from protocol version 3, the shuffle and a reshare's draw. Every replica now verifies every draw proof.

## Problem

Every replica and the outside checker must compute the same committee, at a cost that does not grow with the pool, while the draw bounds failure domains and skips offline operators.

## Decisions

**The pool is computed once per registry change.** Skipping and the domain limit depend only on the registry. A draw is then a Fisher-Yates shuffle that stores only its swaps and stops at n members. Applying a key takes 181 and 183 µs with 300 operators, and 171 and 187 µs with 3,000 (`BenchmarkLedger`, 50,000 keys, the two quiet rounds of three). The draw is still linear in a pool where one domain has nearly all operators.

**Replicas verify the draw proof only for a reshare.** Verifying every proof raised apply from 181 and 183 µs to 313 and 311 µs in the same rounds, on all five replicas. For a new key it would buy little: a dishonest leader holds the VRF key, so it can predict draws and abort the ones that it dislikes, and one replica's signature opens the session. `keyforge-verify` checks every proof. A reshare hands over a live key, so each replica verifies it before it signs the descriptor.

**A reshare skips all lost operators, but offline ones only within the usual fifth.** The first idea was to skip everyone that is not online, so that a repair restores the full margin. Then whoever can cut honest operators off for a few seconds raises the liars' share of a committee that receives a live key. Becoming lost takes long enough for administrators to notice.

**An accepted failure domain risk relaxes the limit only as far as needed.** With three domains and n = 31, the limit is 11 and not 31.
