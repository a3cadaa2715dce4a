# Keys in an HSM or a KMS

**Problem.** Only a Go program could keep a spending key in an HSM. The runbook for a leak failed with one, because
`spending-key enroll` demanded the new private key. Nodes' key files were plaintext.

## Reaching the device

| option | result |
|---|---|
| PKCS #11 | Needs cgo, and does not reach a cloud KMS |
| Each cloud's SDK | Three large dependencies, and still no on-premises HSM |
| A long-running plugin on a socket | A protocol and a daemon to write for every device. It would save a process start per signature |
| A command per signature (chosen) | Four lines of shell around the vendor's own tool |

The command may print any common encoding, without a flag to name it. Detection is safe here because every candidate is
verified as a signature, so a wrong guess cannot be accepted.

Administrators' keys were a concrete type whose `Sign` cannot fail. The four places that sign with one now take
`signature.Signer`. Nodes keep the concrete type: they sign thousands of times a second, and derive secrets from the seed.

## Wrapping a key file

Passing the whole file through the command is simpler, but a KMS encrypts at most a few kilobytes, and the file grows with
its epochs. So the commands see only a data key. It is new at each write, so the key that opened one version opens no later one.

A wrap command with the wrong key ID would have replaced the only copy of the secrets by one that nothing opens. Each write
therefore unwraps its data key before it replaces the file, which costs a third call. `cat` and `base64` pass that test,
and are refused separately.

A failed command is reported like a read-only directory, which operators already outlast: they keep signing, and retry.

No test uses a real HSM or KMS. OpenSSL stands for the device in `hsm.txtar`, with the commands of the manual.

## Vault IDs in backups

Backups hold vault IDs in plaintext, and still do. If replicas encrypted them under the referee secret, the archivist
could no longer check an owner against its vault's hash, and one replica could corrupt the owners of every later restore
unnoticed. If the archivist encrypted its files, a disaster would need one more key, whose loss loses the backup. An
encrypted volume has the same effect, under the key management that the site already has.
