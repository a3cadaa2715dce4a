# Variants of shifted rows and Ethereum rows still got keys

## Found by

A model that tested the fixes of the bulk file parser.

## Symptom

Under `client,vault_id,notes`, the rows `Doe, John,v-1` and `Roe, Jane,v-2` gave keys to `John` and `Jane`. Under `vault_id,curve`, the row `v-2;ETH` became one vault ID. `ETH (Sepolia)` in a column `deposit_currency` got an Ed25519 key.

## Cause

Rows that are all shifted alike, and omit their last cell, have the header's width. Another delimiter was recognized only before a curve name. A currency column counted only under an exact name, and a ticker only without its network.

## Fix

A row is refused if a space follows only some of its delimiters, and one of those is before or directly after the vault ID. So is an unquoted row of one field that has another delimiter, under a header of several columns. A known chain or stablecoin counts in any column whose name mentions a currency, token or symbol.

Rows such as `Doe,John,v-1`, if every row is shifted alike, are byte for byte a valid file, like a [title that is shaped like the IDs](bulk-file-accepts-listing-and-eth.md). No parser can refuse one and accept the other.

## Test

`TestFilesThatMayNameAnotherVaultOrCurveAreRefusedWithTheLine` and `TestSimilarUnambiguousFilesAreAccepted` in `internal/tools/vaultfile`. `TestRowsThatAreAllShiftedAlike` is the expected failure.

## Cost

A typed row such as `Doe, v-1,new` is refused with its line, although it may be correct.
