# Review of signed pads, workers, the operators' storage and read leases

A model that had written none of this code attacked it, from 3a6eb7ba on, by reading and on real processes. This is no proof and no audit.

## Findings

| finding | result |
|---|---|
| A compromised worker could end honest members' evidence allowances, beyond its own removal | [Fixed](bugs/worker-ends-members-evidence-allowance.md) |
| A backup crawled during an outage of the witnesses | [Fixed](bugs/backup-crawls-without-witnesses.md) |
| The steps that replace a compromised replica's key kept its `worker_directory`, so the new key would list an intruder's worker | The manual now empties it |
| A crash, and not only a power loss, drops an operator's last 5 s of shares, since unsynced commits stay in the process. That matters only for a key that the last resort loses | The manual says so |
| `ledger export` fails during an outage of the witnesses, because such an outage leaves uncertified entries. `share recover` then needs an earlier export | Intended by the output classes, and now named in the manual. An export of the certified prefix, or of an archive, would remove the limit |

## Attacks that failed on paper

| goal | attempt | what stops it |
|---|---|---|
| A pad used twice | A restart, a second process, an evicted stream, two runners, a session that is forgotten and opened again, a replayed delivery | The nonce is per process, a stream's indices only grow, and a batch must start at the stream's end. A memory snapshot remains a stated limit |
| The pair key of two honest operators | A descriptor that pairs the attacker's signing key with an honest exchange key, and an invalid pad | The dealer verifies the proof of possession before it complains: from the credentials in a reshare, and otherwise from the request |
| A real key's pad | Citing it in a forged record | The receipt's signature covers the context, and the stream both signing keys |
| Framing a dealer | Invalid hints, a long path, a second root, an invalid commitment | Hints fall back to decoding. Paths have at most 480 of 512 bytes. A dealer that signs checks each commitment |
| Framing a recipient | Another curve, cluster or exchange key in the complaint's descriptor | The stream binds all of them |
| An invalid key from one worker or replica | Bodies that differ from their headers, a basis from another acknowledgement, a combination that omits an accepted dealer, false ejections or recovery data | The other verifier hashes each body, and the basis covers the acknowledgement and the seed. The ledger checks the last two |
| An invalid justification that passes | Differences that reach the identity, or equal points in the batched affine additions | No affine addition covers more than 192 bits, and the last is complete |
| Bias | A worker's own records, or repeated drafts | It learns only whether two records were equal |
| Diverging replicas | A command whose precomputed leaf differs from its encoding | Decoding refuses empty hints and empty pad differences |
| A lost sync | A background flush that empties the write-back cache just before a sync | An empty synced batch still syncs the log |
| A lease without witnesses | Replicas that renew each other's | A derived lease never outlasts its source |

## Runs

Seven scenarios with new seeds had 40 to 50 operators and five separate workers, for 12 to 30 s each, on an overloaded machine. They issued 1,731 keys and reshares, and reported no violation.

| cheaters | faults |
|---|---|
| `poison-absent` beside a flood, twice. 11 keys had a qualified poisoner, and 80 to 90% of the justifications used pads | Old and empty disks, duplicates, pauses, partitions, and killed workers and leaders |
| `lying-replica`, `invalid-pad`, `canceling-shares`, `equivocate`, `invalid-justification` | |
| `forge-check` with `canceling-shares`; `withhold-dealings` with `invalid-share` | |
| `equivocate`, `invalid-share` | Kills of all nodes; killed, paused and partitioned workers |
| `frame-dealer`, `invalid-pad`, `worst-cost` | Ten duplicates, or eight old disks, at a time |

240 simulation seeds from 910000, 920000 and 930000 on, with separate workers, a lying replica or a disaster, reported none either.

Two clusters then followed the manual. After each step marked with *, `keyforge-verify` replayed the ledger, `share recover` yielded every member's share of every key, and the operators that were compared stored that many.

- A cluster with poisoned keys lost all five disks, and six operators their data*. It lost them again during `rotate-pool`, after a kill of every process*. Ten operators were wiped after the erasure, and four of those killed in their catch-up*. After a last resort with kills around `operator reset`, 31 of 31 exported shares yielded a lost key*.
- A cluster of c5569bf2 was killed with open sessions, and upgraded*. Eight operators were killed four times under load, and their header logs truncated, zeroed in places or extended with garbage*. Reads failed within 6 s of a pause of 16 witnesses, and resumed at once.
- All five replicas were killed three times under load. Their `wal-checksum.json` files were rolled back, zeroed, emptied or deleted, and their newest logs got invalid tails. They resumed without an administrator, with all 1,650 acknowledged keys.

## Not covered

Real power losses, ECDSA keys, pinned keys in the manual's procedures, and more than 50 operators under attack. The pool rotation's races were only read. No run made several dealers aim their orders for pads at one recipient.
