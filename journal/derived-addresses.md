# Derived addresses and PSBTs

**Problem.** Tried as a new user would, many addresses per vault took 77 lines of glue, and a 12-input withdrawal 47 more.
The raw API's tweaks were in the ledger in the clear, so every reader could compute each address that had signed.

## The chain code

| option | result |
|---|---|
| A hash of the public key, as BIP 328 does for MuSig | Nothing to store. But the public key is in the ledger, so every reader derives every address |
| A second output of the DKG | All 31 members know it, and it changes the record and both checkers. Existing keys have none |
| Random, and stored by the tenant | A lost file loses the deposits |
| H(tenant salt, vault ID) (chosen) | Existing keys have one, and the replicas and each enrolled host can recompute it. Replicas can link the addresses, as they can already test guessed messages |

`Sign` reads the tenant salt from one replica, which is harmless for a message's salt. For a chain code, that replica could
choose the deposit addresses and withhold the salt, so `GetExtendedKey` uses the enrolled chain's salt or two replicas'.

## Hiding the tweak

| option | result |
|---|---|
| H(salt, message, tweaks) | `signature list --message --salt` would also need the path and the chain code |
| Replace the salt by H(salt, tweaks), in the same domain | Rejected on paper: a coordinator presents that value as the salt without tweaks, and the holders sign under the parent key. On Ethereum, that pays from another account |
| The same under a domain of its own (chosen) | An auditor tries both domains with the printed salt, and learns no tweak |

## The PSBT parser

The plan was btcd's `psbt` package. Its releases after v2.0.0 need a newer Go than the project's. Their difference from
v2.0.0 shows that it truncates unknown key types to one byte, ignores trailing bytes, and does not compare `witness_utxo`
with the previous transaction. Neither reads version 2, and both search for duplicate keys in quadratic time. A PSBT's
framing is a list of key-value maps, so `chain/bitcoin` reads that itself, keeps every field unchanged, and uses btcd for
transactions, scripts, addresses and sighashes. btcd's `psbt` and `hdkeychain` are the independent side of the regtest test.

btcd's `DecodeAddress` reads a 20-byte program of witness version 1 as version 0, and `ExtractPkScriptAddrs` shows a bare
key as the address of its hash. So an address is shown or paid only if it encodes back to the same script.

## What is change

The first draft called every output change whose script derives from the vault's key. Three cases make that misleading:

- A path such as m/1/2000000000 is spendable, but only by whoever remembers it. Change is therefore limited to the two
  standard branches, within 100,000 indices of [the inputs that fund it](bugs/split-psbt-shows-distant-output-as-change.md). A fixed bound would not suit a vault with millions of addresses.
- An output with a script tree has the vault's internal key, and another party's script.
- An approver without a profile takes the chain code from the request. A forged one yields no valid signature for a real
  child, but it does for the vault's own address. If an input spends from that, no child counts as change.

A P2WPKH signature covers only its own input's amount, so two signings that each understate the other input combine into
a transaction with a higher fee. An ECDSA vault therefore needs the previous transaction of every input.

## `psbt create`

No build of Bitcoin Core was available, so no test covers an import of the descriptors into it. Their
checksum is tested with the vector of BIP 380. `psbt create` exists so that the guide needs no wallet. It selects no coins.

## The review against btcd

`TestReviewDescribesWhatBtcdConfirms` in `interop/chains` draws a transaction from each seed, with inputs of the vault and of
its author. The author splits it over several PSBTs, falsifies fields, and replaces its own signatures. btcd then decides.

| outcome of 5,000 seeds | count |
|---|---|
| Confirmed as every review described it, from one PSBT | 1,730 |
| The same, from several | 756 |
| Not final, as the review said | 1,382 |
| Falsified, and refused by the review | 1,018 |
| Falsified, signed, and rejected by btcd | 114 |

Its first version failed ten seeds, by its own mistake: it also checked a review whose signatures a later PSBT had replaced.
The default 300 seeds take four seconds, and detect each of these changes:

| change of the product | failing seeds |
|---|---|
| The lock time is always shown | 42 |
| The ID is that of the unsigned transaction | 19 |
| The ID is never said to change | 30 |
| Distant change may be twice the distant inputs | 8 |
| ECDSA needs no previous transaction | 3 |
| An account path is kept | 123 |
