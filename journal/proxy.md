# A proxy for other languages

**Problem.** Only the Go SDK verifies keys, fails over and authorizes signatures. A program that calls the API directly
trusts one replica, and has to reimplement the authorization's encoding.

| option | result |
|---|---|
| An SDK per language | Each repeats the verification, and needs its own review |
| The Go SDK as a C library or as WebAssembly | Needs cgo, or a transport for each host |
| The API's own protobuf service on a local socket | Its messages carry proofs and authorizations, which are what the caller should not handle. Their JSON has base64, and chains use hex |
| Plain JSON on a Unix socket, with the responses of `--json` (chosen) | The standard libraries of Python and Node suffice, and each output format is written once |

## Decisions

- **No TCP listener.** Any local user and any web page can reach a loopback port, so it would need tokens. The socket's
  file permissions are the whole access control.
- **One key per proxy.** With both a spending key and an approver's key, one caller would be its own second approver.
- **No method needs the recovery key.** That key should not be in a long-running process.
- **Unknown fields, repeated fields and empty strings are errors.** An unset variable for `path` would otherwise sign with
  the vault's own key, or return its address for a customer's deposit.
