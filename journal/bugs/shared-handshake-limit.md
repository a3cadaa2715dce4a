# One caller behind a load balancer used up the handshakes

## Found by

A model that reviewed the [API's limits](../api-fairness.md).

## Symptom

Beside 2,700 handshakes from one source address, an SDK client at that address waited 4 s, or was refused.

## Cause

The limit precedes all public-key operations, and nothing but the address distinguished callers by then.

## Fix

The SDK offers a hash of its certificate's key as a second ALPN name. A replica gives each tenant's and administrator's key 50 handshakes a second before it charges the source. Such a connection also leaves its source's share of the connection table.

| rejected | why |
|---|---|
| A signature in the ClientHello | Checking it is the cost that the limit bounds, and a hardware key would sign twice |
| Session tickets | A command's first connection has none |
| The PROXY protocol | It needs a setting on both sides, and callers behind one NAT still share the limit |

## Test

`TestHandshakeFloodFromTheSameSourceDelaysNoClient`, whose flood names another tenant and an unknown key.

## Cost

An observer of the network can tell which connections use the same certificate. Whoever knows the keys of n tenants gets 50·n more handshakes a second.

## What remains

Other clients than the SDK, auditors and archivists share their source's limit (`TestOneCallerUsesUpTheHandshakesOfALoadBalancer`). So does a tenant whose key or ALPN name the flood knows. The genesis file lists the first tenants' keys.
