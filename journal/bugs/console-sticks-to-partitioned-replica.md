# Behind a load balancer, the console kept showing "No quorum"

## Found by

A model that tested the clients.

## Symptom

The replica that the console had reached was cut off from its peers. Every page said "No quorum", although the balancer sent new connections to the other four.

## Cause

The console's relay reused its connection, and the page's refresh kept that open.

## Fix

The relay closes its idle connections after a response that names no leader. It keeps the others, because a replica continues its own scan of key margins.

## Test

`TestConsoleRelayKeepsOnlyAConnectionToAReplicaWithALeader` fails without the fix.

## Cost

One page still shows the cut-off replica. Without a leader, each request needs a TLS handshake.
