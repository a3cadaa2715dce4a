# A coordinator could hide invalid shares whose errors cancel

## Found by

A model that read the protocol. Another one showed it on real processes.

## Symptom

Two dealers added 1 and -1 to one member's shares, and the coordinator used equal weights. The key was unanimous with both dealers, and neither was ejected.

## Cause

Members took the weights and the expected value of their check from the coordinator, and no replica saw the dealings. The coordinator also summed a body without comparing it with its header's digest, so a dealer could have a body summed that it had never signed.

## Fix

From version 5, two replicas [check every share](../endorsement-basis.md), and a failure starts a dispute with the certificate's dealings. At every version, the coordinator sends no proposal if a body differs from its header. That dealer still causes a dispute without evidence, as a silent one does.

## Test

`TestCancelingSharesBehindAForgedCheckEjectBothDealers`, `TestUnanimousKeyNeedsAValidBasis` and `TestCoordinatorSumsNoBodyThatDiffersFromItsHeader`. `TestForgedCheckHidesNoCancelingShares` runs the testbed's new `forge-check` behavior, and expects the failure at versions 3 and 4. The simulation adds that behavior to `canceling-shares` for even seeds.

Five tests that built a draft from a bare certificate now include its basis. Their assertions are unchanged.

## Cost

Each verifying replica decodes 31 dealings, combines them and verifies 31 more signatures: `BenchmarkBuildKey` with hints went from 1.7 to 9.0 ms on Ed25519, and from 3.2 to 10.2 ms on secp256k1 (one run each, on a busy machine). A certificate grows by about 80 KB, which the leader receives once and sends to one or two verifiers. Each member signs once more. The effect on throughput was not measured.
