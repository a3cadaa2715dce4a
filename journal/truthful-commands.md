# Exit statuses, secrets in errors, and curves in files

## Problem

A model review of cb8afe3 found four ways in which a command misled its user.

- `admin rotate-pool` left old secrets in use. The exemption from the per-key reshare limit compared an operator's epoch number with the pool's median, and an operator that was admitted later never reaches that.
- `key close` from a clock 11 minutes slow printed `closing` and exited with 0. The replicas check the expiry 250 ms after the commit, and then reopened the vault. An administrator's repeated removal of itself exited with 1, because the API no longer knew its certificate.
- `--spending-key "$KEY"` printed the key as the path that could not be opened.
- A `curve` column switched off every check of the other columns, and the error for `ETH` advised adding one.

## Options

| fault | rejected | chosen |
|---|---|---|
| Rotation | Make every operator jump to one common epoch number. It changes how a released record replays | The ledger already stores the epoch that each operator must reach. An earlier epoch is exempt. An operator can use that once per administrator action |
| Closing | Let the leader refuse by its own clock. One wrong clock would then block closing, and the three clocks would still decide later | `close_time` appears only after the decision, and the SDK waits for it. `key close` takes about 250 ms longer |
| Self-removal | Let removed administrators call `SubmitAdminAction` | The refusal already carries the signed authority changes, so the SDK looks for its own |
| Secrets | Remove base64 runs from all errors. Ordinary paths match too | Arguments, settings and vault files with a PEM or key-file marker are refused without quoting. The part of a path that does not exist is omitted if it has 32 characters or more |
| Curves | List every chain that needs ECDSA. The list is never complete | A secp256k1 row that names a chain must name one that is known to accept BIP 340, or say `bip340` |

A test passes a PEM key and a node's key file, as content and as a file, to every argument and string flag of every command but `demo` and `dev`. Reading the commands found one more case each: `--passphrase-file "$PASSPHRASE"` printed the passphrase, and `key create --file` could take a key file's lines as vault IDs.

## Left alone

Revoking a revoked certificate exited with 1, since the administrator may have named the wrong one of two certificates. It now [succeeds with a warning](bugs/repeated-request-is-refused.md).
