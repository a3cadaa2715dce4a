# Isolating API callers

## Problem

A listener that stopped accepting at 4,096 connections let one tenant's leak lock everyone out, silently. One memory budget per certificate let 512 watchers use up their tenant's creates.

## Connections

| option | verdict |
|---|---|
| A fixed cap per tenant | Not built. The tenant is unknown until after the handshake, and several tenants at their caps still fill the table |
| A cap per source address | Not built. Behind a load balancer everyone has one address |
| When full, close the least recently used connection of the largest owner (kept) | One rule. The owner is the source address until a request authenticates |

A peer that reconnects without closing displaces only its own connections. In tests, 8,192 connections of one tenant closed none of another's 100, and 4,200 idle sockets delayed no create from the same address.

Handshakes are limited per source, by delay, before any public-key operation. Callers behind one load balancer share that limit, because nothing distinguishes them yet.

## Requests

Each class has its own quota per tenant. The price is a worst case of five budgets per tenant instead of one. Quotas bound concurrency and not CPU time.

The write timeout had started with the request, which reset any call that waited 2 minutes. It now starts at each write.
