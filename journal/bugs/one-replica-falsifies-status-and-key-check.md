# One replica could falsify `status` and `key check`

## Found by

A model that compared the documented limits of one compromised replica with the promise that every read shows all verdicts.

## Symptom

A leader that answered from an earlier ledger reported no verdict, and counted an ejected holder. Any replica could report 31 proofs for a key without shares, which is the check that decides on deposits after a last resort.

## Cause

The client took both responses on trust. Honest replicas differ in their observations, so [agreement](../two-replica-reads.md) did not apply.

## Fix

A key check now proves itself. The client's nonce enters the challenge, the response has each holder's proof, and the client verifies it against the certified key. Both calls take the ejected operators from two replicas. A status that omits one fails over, and finally fails. One that claims to serve, and that no second replica confirms within 3 s, gets a problem that says so.

Release 0.5.0 refuses the nonce. The client omits it only if two replicas report a protocol version below 7.

Silence has no proof, so a leader can still withhold proofs, and misreport its own links, queues and counters. It can also make those conditions true, by stalling the referee.

## Test

`TestLeaderCannotInventAHoldersProof`, `TestLeaderCannotHideAnEjectionFromTheStatusOrAKeyCheck` and `TestStatusNamesFollowersThatDoNotConfirmIt` fail without the fix. The new client also checked keys of a running 0.5.0 cluster.

## Cost

Means of 20 commands with 31 operators on a heavily loaded machine: `key check` takes 102 ms instead of 57, and `status` 56 instead of 46.
