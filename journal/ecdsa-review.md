# Review of the faster ECDSA

A model that wrote none of it compared [the cheaper base OTs and hashes](ecdsa-cost.md) and [the exchanges](ecdsa-setups.md) with the design, and read the coordinator. It could open only the abstracts of the papers below, and not SoftSpokenOT or DKLs23. This is no audit.

## Masny-Rindal base OTs are restored

The review found no attack on the Naor-Pinkas base OTs. They were withdrawn because their security in this protocol is not a published result:

- The extension assumes base OTs from which a simulator extracts the choices. Masny and Rindal's (2019) are proved to be such OTs, and Naor and Pinkas's fix a choice only when its key is hashed.
- Canetti, Sarkar and Wang (2020) make a weak base OT suffice for an extension. By their abstract, the base OT has three rounds and the extension is modified. Keyforge had neither, and relied on the VOLE's check of μ, two layers higher.
- That argument was written for one direction. Reverse setups were added later, and in an exchange the receiver derives and caches its reverse Δ and keys with no check of μ before.

| step, ms on a busy Xeon | Naor-Pinkas | Masny-Rindal |
|---|---|---|
| Build the Setup part | 2.1 | 6.6 |
| Answer it | 7.5 | 19.9 |
| Finish | 2.2 | 2.8 |

**The price:** an exchange costs 29 ms instead of 12, and its offer has 8 KB instead of 4. A signature with cached setups is unchanged. The charges for setups and the timeouts of the fresh pass have their earlier values again.
