# A bulk file gave keys to unknown chains and unsplit rows

## Found by

A model that tested the clients.

## Symptom

`Ether` and `Sepolia ETH` in a chain column got Ed25519 keys. The row `v-2;ETH,` created the vault `v-2;ETH`. `Doe, John,v-1` with a no-break space created `John`.

## Cause

`ed25519` in the curve column confirmed every chain that a list of words lacked, and only a cell's first word was compared. Another delimiter counted only in a row of one field, and only U+0020 counted as a space.

## Fix

An unknown value is refused until another cell confirms the curve, so a gap in the lists causes a refusal. A chain needs a signature scheme or a known chain, and an asset may also have a known asset. A cell is known only if all its words are. In a currency column, every value outside ISO 4217 is an asset.

An unquoted vault ID with any delimiter is refused, unless its row has a curve or a public key in the right column. Any Unicode white space counts as a space.

Longer lists had been tried twice. They still decide alone under an unusual column name, where a chain cannot be told from a client's name.

## Test

`TestUnconfirmedChainsAndUnsplitRowsAreRefusedWithTheLine` and `TestConfirmedChainsAndQuotedDelimitersAreAccepted` in `internal/tools/vaultfile`.

## Cost

A file for an unlisted Ed25519 chain needs an `algorithm` column. A column such as `api_token` must be renamed.
