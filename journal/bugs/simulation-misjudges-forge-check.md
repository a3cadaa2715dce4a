# The simulation reported a forged draft as signed although every verifier had refused it

## Found by

Seed 1932, at 977f9c92. A model traced the messages.

## Symptom

"The attack forge-check of referee-4 succeeded". All four other replicas had refused the forged draft. With only that report disabled, the same schedule ended without a violation, and with 341 verified shares of 54 keys.

## Cause

The attacking runner reported success for any nonzero signature that named its draft's digest. The seed shows two ways to get one without a verifier's mistake:

1. The lying replica's `false-verification` replaced its own refusal with a signature of a random digest. That caused the report.
2. In four later reshares, honest replicas signed. The runner had built its draft from the first message of each member, and a cheater's mutated copy precedes the original. Two copies had an altered dealing, and two an altered basis. A draft's digest covers neither, so the forged draft had the digest of the valid one. The verifiers refused the forged request, and signed after the honest runner had sent the originals.

The product is not affected by the equal digests. They only match responses to requests, and a replica signs the digest of the record that its worker has verified.

## Fix

`forge-check` uses only authentic dealings, and a cheater's acknowledgement only if both of its signatures are valid. No valid draft then has the forged digest. Any nonzero signature of it is still a violation, unless the lying replica sends it, whose messages are arbitrary. At least three honest replicas get the same request.

## Test

`TestForgeCheckSucceedsOnlyWithAnHonestReplicasSignature` and `TestForgeCheckIgnoresMutatedCopies` fail without the fix. The first also requires the report for an honest replica's signature.

## Cost

`forge-check` no longer submits a draft whose only defect is a mutated copy.
