# Two tests kept the ports that a restarted cluster had left

## Found by

A run of `.ci/run` beside other clusters.

## Symptom

`TestHostWithALostChainEnrollsTheLaterOneAndKeepsBoth` failed once, with "connection refused" after it had restarted `keyforge dev`.

## Cause

If another cluster reserves a stopped cluster's ports, `dev` moves to free ones and rewrites its own profiles. The test had copied their endpoints to further profiles. The failed run's ports were not recorded, but a build that moves at each restart fails this test and `TestAdministratorThatIsNoTenantDropsALostAuthorityChange`, the only other one that restarts with such a copy.

## Fix

Both tests copy the endpoints again after a restart. No assertion, limit or timing has changed.

## Test

Both pass with the build that always moves. That build is not kept.

## Cost

None.
