# The work that liars cause

## Problem

Ten members of each committee that follow `worst-cost` made a key cost 176 ms of CPU, against 105 ms for a flood. A trace showed, per key, 98 updates with 1,436 KB, 130 acknowledgements, 9.3 requests to a verifier, and 67 late headers, each of which needs a ledger read and may need a record.

Reading the runner showed that none of these had a bound but the budget of 96 messages per operator:

- Each batch of late dealings costs every member a message, up to ten bodies and two signatures.
- A header that was served after the draft was built is missing from the record, so 21 members report it.
- The cluster's busy flag flaps at saturation. Between its reports, a runner streamed inputs and drafts to its verifier, and verified in batches of three.
- An acknowledgement that omits earlier acceptances looks like that of a restarted member, and had those bodies sent again, each time. No behavior used that. With it, three colluders got 849 bodies in one session of ten members.

## Each change

`bench --curve mixed --faulty-per-committee 10 --fault-mode worst-cost`, with the three earlier variants, on 22 cores of a shared machine. A temporary patch fixed the limit of sessions at 130 to 150, because admission otherwise settled at 58 keys a second and 279 ms. Each row is one run, with 20 to 30 s of warm-up. **Other changes landed between the rows,** so the flood is the reference: it cost 101 ms before the first row, and 79 ms at the third.

| with | keys a second | CPU ms per key |
|---|---|---|
| One draft, one late batch, and bounds on repeated answers | 101 | 176 |
| [Extended waits](extended-waits.md), first version, and saving work from four disputes | 112 | 166 |
| Extended waits as committed | 129 | 142 |
| Late dealings by combination, and no batch for habitually late dealers | 156 | 118 |
| No batch while honest dealers are proving, and no test of a combination that nobody requested | 166 | 107 |

The first row gained little in CPU time: its run was mostly the warm-up of the pads. The changes by themselves are clearer in virtual time, where `TestSearchCostStrategies` gives these counts for a busy cluster and the three earlier variants:

| with | messages | KB | times a flood |
|---|---|---|---|
| Before | 438; 490; 208 | 1,986; 2,820; 2,169 | 1.90; 1.78; 1.61 |
| One draft and one batch | 439; 208; 208 | 1,977; 1,922; 2,169 | 1.63; 1.61; 1.43 |
| Late dealings by combination | 238; 228; 218 | 1,335; 1,333; 1,328 | 1.19; 1.32; 1.41 |

The last column adds 80 µs per message and 4 ns per byte to the process's CPU time. It varies by about 0.3 between runs on shared cores: a repetition of the last row gave 1.57; 1.59; 1.15.

- **One draft.** A runner that saves work builds the key only at the closing. The record then lists every header, and no late header is left. The price is the verifier's time after the deadline, about 25 ms.
- **Late dealings by combination.** [We had rejected that](signed-pads.md#the-worst-cost), because the audit has a rate limit anyway. But relying on that limit drops checks. With the combination, honest members with valid shares leave the audit, so their queues stay empty for the dealings that do cheat them.
- **Habitual lateness.** At saturation a dealing was late only after 300 to 600 ms, so nearly all of the colluders' dealings still got their batch. The score of the extended waits tells which operators miss the first round regularly. **The price:** under load, an honest operator that is always 3 to 9 times slower than most no longer deals into keys. It still gets its shares.

`one-faulty-saturated` may leave out 0.2% of the honest dealers. On these shared cores, 69e17184 left out 0.51% at 126 keys a second, with a p99 of 1.9 s. Its log showed two wrong guesses of ours:

- A large score for each omission made all 120 operators habitually late, because the one liar of each committee is any of them: 0.49% were left out. The large scores now need more than f/2 operators in the session, which gave 0.15%.
- We served no late dealing at all under load, although an honest dealer's can be ready at the closing. A punctual dealer's now gets the one batch. That gained almost nothing: 0.14%, at 134 keys a second.

The p99 of that run of 14 s was 3.9 s, twice the earlier one. Its first sessions wait for the liar until the runners' debt is spent.

## The new search

It adds staggered dealings, colluders that deal in time, repeated invalid and partial answers, and verifiable encryptions. The costliest of 80 strategies, at 2.5 to 2.9 times a flood including the colluders' own encryptions, dealt in time, stayed recipients, and encrypted for ten recipients. A runner under load now asks no habitual recipient to justify.

Of 90 strategies after that, the median costs 1.3 times a flood, and the worst 2.2. None excluded an honest dealer. `worst-cost` has three more variants:

| new variant | keys a second | CPU ms per key |
|---|---|---|
| Deal in time, forge, repeat invalid and partial answers, stay recipients, and encrypt | 118 | 159 |
| Deal in time, forge, then cooperate except for one recipient, and encrypt | 102 | 173 |
| One deals in time, so that all ten get the headers and forge | 124 | 148 |
| All six variants | 134 | 135 |
| The same with the final scores, after 35 s of warm-up | 139 | 132 |

Those are single runs as above, but with only 22 to 24 s of warm-up. They include the colluders' own CPU time, and the time in which the runners learn their scores: in the first, the colluders were often still asked to encrypt. A refusal has since counted four times as much. The second left out 0.04% of the honest dealers, because in this benchmark every operator lies in some sessions, and so none gets an extension.

**So the worst behavior still costs about twice a flood,** although the three earlier variants now cost about 1.4 times.

## What stands in the way

- **Bodies for ten members,** 0.8 to 1 MB and about 9 ms. A wrong combination is what a victim sends, and a victim needs the bodies for its evidence. Finding the one wrong dealing takes 21 evaluations per member, which cost more than sending all (computed). Sending them only after a wrong combination would help against silence, but not against a liar.
- **The exact combinations,** 7 ms after one forgery. Decoding the wrong members from a syndrome would need discrete logarithms. Testing the members that dealt in time first fails against one colluder that does so too.
- **Cooperative colluders that encrypt.** They look like restarted dealers, and a runner must verify what it records.
- **The audit of the colluders themselves,** which look like absent victims. It runs at its rate limit, about two cores for the cluster.
- **Messages that the runner discards.** Each colluder can still send 96 per session, which cost both ends their transport. No variant sends more than 30.

A flood itself has nothing to remove in this flow: each member gets three requests and sends three or four answers, the verifier gets one request, and the two workers' verifications are each other's check.
