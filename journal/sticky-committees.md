# Sticky committees

Supersedes the reshare draw of draw.md and the retirement margin of repair-policy.md, from protocol version 3.

## Problem

Faulty and departed members use up the same ten seats. A retirement completed while a key still had 26 live holders, so ten faulty members and one retirement left 20 honest shares. And every reshare was a draw, which members could request by aborting, failing possession checks or rotating from epoch 0.

## Decision

A reshare keeps its live holders. Each key has a seed that ranks all operators; the first committee and every replacement come from that ranking. A retirement waits for every key.

| 30 faulty of 300, one key | odds of a freeze |
|---|---|
| one draw | 3.5e-5 |
| three years, graceful departures | at most 3.4e-4 |
| three years, abrupt departures | at most 1.3e-3 |

The model (`internal/replica/ledger/odds_test.go`) gives each vacancy to a uniform non-member. A fixed ranking favors newcomers, who are honest in the model, so the figures are upper bounds. That giving up a seat gains nothing is an argument, not a proof. The price is 3.1 reshares per key and year, unless operators retire in batches. Superseded records are kept.

## Options

| question | rejected | chosen |
|---|---|---|
| Ticket | A hash of the operator's key: it can be searched for. A random value in a new record: operators admitted earlier would need a ceremony | The administrator's deterministic signature of the admission. The operator cannot predict it, and every admission has one. The signer can search for one, as could whoever proposes a random value |
| First draw | Keeping the Fisher-Yates shuffle. Removing one operator shifts every later index, so 30 faulty operators that go offline in chosen subsets give a leader up to 2^30 committees for one VRF output | The ranking, in which an absence changes only the absent operator's seat |
| Rank | A hash per operator, which every replica would compute for the whole pool in every session | One AES block per operator, and a heap: 45 µs per draw with 300 operators and 330 µs with 3,000, in one run on a busy machine |
| Seed of a tenant's redraw | The reshare's VRF output, which was built first: a leader gets another one by aborting an attempt or adding a generation. The tenant's signature: a stolen certificate could search offline | The key's VRF output and the count of its signed requests. The next committee is predictable, as the current one is public |
| A redrawn committee that cannot finish | Keeping it blocks all repair of the key | Five attempts, then the old members |
| Followers' observations | Heartbeats to all replicas: five times the idle traffic | Followers probe only operators that the leader finds overdue or the ledger shows offline. With a probe every 250 ms an operator was not offline after 1.2 s, which a test requires; with 100 ms it is |
| Flapping operators | Delaying the return kept a running operator out of draws | A token bucket on offline records, with the same 5,760 records a day |

## Possession failures

A failure counts against its key. An operator is lost after failing on three keys that t others proved, with no proof for that epoch in between. Results are kept per epoch: an operator with an old key file proves its new epoch's shares, which must not clear the epoch that it lacks.

## Left open

A leader cannot mark an operator offline alone, but it can omit the record of its return. Followers then refuse its draws: see [lying-replica.md](lying-replica.md).

## Tickets and attempts, revised

The first ticket was the start of a signature, which is its nonce point. One administrator that reused a nonce gave 21 operators adjacent ranks for every key: in a pool of 300 they took more than ten seats in 15 of 200 draws, and all 21 in seven. A hash stops that, but not a search for one target key. So an admission now carries a VRF proof of the signature, and a search needs an administrator and a replica together.

The delay between a new key's attempts first doubled without a cap, so 40 aborts blocked a vault for 35 years. A cap alone would allow any number of draws, because only signing is delayed. So the seeds repeat after 16 attempts. The price: a vault whose 16 committees each have over ten silent members waits until the pool or the VRF key changes.
