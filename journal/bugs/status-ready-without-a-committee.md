# `status` was ready although no draw had 21 online members

## Found by

A model that stopped two of four failure domains.

## Symptom

`status` exited with 0 while every session aborted.

## Cause

Readiness required 21 online operators in the whole pool. It ignored the limit per failure domain, and that a draw skips at most a fifth of the pool.

## Fix

The leader samples 256 draws from the current pool, with fixed seeds. It is not ready if fewer than half have 21 online members. A formula would have repeated the rules of the draw. Sessions still open, because a later draw may succeed.

## Test

`TestStatusIsNotReadyIfMostDrawsLackOnlineMembers`.

## Cost

The samples run once a second and for each status, only while draws include offline operators. Not measured.
