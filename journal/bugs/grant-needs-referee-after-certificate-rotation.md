# After a certificate rotation, an export grant needed the referee

This also covers `offline-grant-fails-after-certificate-rotation`.

## Found by

Two models, which tested signing and the clients.

## Symptom

After the documented rotation of a tenant's certificate, `authorize-export --public-key` failed with "referee unreachable", although the host's `.chain` file held the chain. `GetTrustedChain` returned nil.

## Cause

Without the tenant's name, which only the referee gives, the client selected its stored chain by the certificate with which it had enrolled.

## Fix

- A grant with `--public-key` takes the stored chain of its recovery key, if the certificate has none and exactly one matches. Tenants can share a file and a recovery key, so other calls still ask the referee.
- `GetSpendingKey` stores the tenant's chain under the new certificate. It takes only the name from the two replicas, and never their keys.

Until that first call, `GetTrustedChain` is still nil. The client itself checks pins meanwhile, by the tenant's name.

## Test

`TestGrantNeedsNoRefereeAfterACertificateRotation` and `TestSpendingKeyStatusBindsTheChainToANewCertificate`.

## Cost

One write of the `.chain` file per rotation, or per alternation while two certificates share it.
