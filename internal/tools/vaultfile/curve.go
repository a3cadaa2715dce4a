package vaultfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// unsupported stands for the curves and signature schemes that no Keyforge key serves, such as ECDSA.
const unsupported group.ID = 0

var (
	// keywordsByCurve lists parts of normalized cells that imply a curve.
	keywordsByCurve = map[group.ID][]string{
		group.Ed25519:   {"ed25519", "edwards25519", "eddsa"},
		group.Secp256k1: {"secp256k", "bip340", "schnorr", "taproot", "p2tr"},
		unsupported: {"ecdsa", "es256k", "p2pkh", "p2wpkh", "p2sh", "secp256r", "secp384", "prime256", "nistp",
			"sr25519", "curve25519", "bls12381"},
	}
	// algorithmColumnPattern matches the normalized names of columns that select a curve.
	algorithmColumnPattern = compileLazily(
		`curve|kurve|courbe|curva|algo|^alg$|^crv$|keytype|^(sig.*)?scheme$|addresstype`)
	// chainColumnPattern matches the normalized names of columns that select a chain, and therefore a curve.
	chainColumnPattern = compileLazily(`(^((block)?chain|network|asset|coin|token|(crypto)?currency|ticker|symbol)s?|` +
		`chain|network|asset|coin|ticker)(id|name|type|code|symbol|ticker)?$`)
	// tickerPattern matches the cells that name a chain in a column of any name.
	tickerPattern = compileLazily(`(?i)^(eth|ethereum|btc|bitcoin|solana)` +
		`([-_ (]*(test(net)?\d?|mainnet|devnet|signet|sepolia|holesky|hoodi|goerli)\)?)?$`)
	// currencyColumnPattern matches the normalized names of columns in which only a known asset selects a chain.
	currencyColumnPattern = compileLazily(`currenc|token|symbol`)
	// stablecoinPattern matches the common assets that exist on several chains.
	stablecoinPattern = compileLazily(`(?i)^(usd[ct]|dai)(\PL|$)`)
	// chainPatterns matches the names and tickers of common chains, also with a suffix such as _TEST.
	chainPatterns = map[group.ID]func() *regexp.Regexp{
		group.Ed25519: compileLazily(
			`(?i)^(sol(ana)?|xlm|stellar|ada|cardano|near|algo(rand)?|apt(os)?|sui|ton)(\PL|$)`),
		group.Secp256k1: compileLazily(`(?i)^(t?btc|bitcoin|ltc|litecoin)(\PL|$)`),
		unsupported: compileLazily(`(?i)^(eth(ereum)?|etc|evm|[et]rc-?20|bep-?20|doge(coin)?|bch|bsv|` +
			`bitcoin.?(cash|sv|gold)|bnb|bsc|trx|tron|polygon|matic|pol|avax|avalanche|arb(itrum)?|optimism|base|` +
			`atom|cosmos|fil(ecoin)?|zec|zcash|dash)(\PL|$)`),
	}
)

// checkCurve refuses a row whose other columns show that a key on curve cannot serve the vault. Without isExplicit,
// curve is only the default, so any cell can contradict it, and an algorithm or a chain must confirm it.
func (l *layout) checkCurve(current row, curve group.ID, isExplicit bool) error {
	// chainColumn is the last one that names a chain. Its row needs a cell that implies curve.
	chainColumn, isImplied := -1, false
	for column, cell := range current.cells {
		isChain := l.isChainColumn[column] || tickerPattern().MatchString(cell) ||
			l.isCurrencyColumn[column] && (len(listImpliedCurves(cell, true)) > 0 || stablecoinPattern().MatchString(cell))
		if column == l.vaultColumn || column == l.publicKeyColumn || column == l.curveColumn ||
			cell == "" || isExplicit && !l.isAlgorithmColumn[column] && !isChain {
			continue
		}
		implied := listImpliedCurves(cell, isChain)
		switch {
		case slices.Contains(implied, unsupported):
			return l.newCurveError(current, column, "needs signatures that Keyforge cannot make; "+
				"it signs with Ed25519 and BIP 340 (Taproot), and has no ECDSA. Delete the line")
		case slices.ContainsFunc(implied, func(other group.ID) bool { return other != curve }),
			len(implied) == 0 && l.isAlgorithmColumn[column] && !isExplicit:
			return l.newCurveError(current, column, fmt.Sprintf("does not match the key's curve %s; %s", curve, curveHint))
		case isChain:
			chainColumn = column
		}
		isImplied = isImplied || len(implied) > 0
	}
	switch {
	case chainColumn < 0 || isImplied:
		return nil
	case curve == group.Secp256k1: // Most chains on this curve need ECDSA.
		return l.newCurveError(current, chainColumn, "is not known to accept BIP 340 signatures, and Keyforge has no "+
			"ECDSA; if it accepts them, add a column named algorithm, with bip340")
	case !isExplicit:
		return l.newCurveError(current, chainColumn, fmt.Sprintf("may need another curve than %s; %s", curve, curveHint))
	}
	return nil
}

const curveHint = "set a column named curve to ed25519 for Solana and other EdDSA chains, or to secp256k1 for Taproot"

func listImpliedCurves(cell string, isChain bool) (curves []group.ID) {
	normalized := normalizeColumnName(cell)
	for curve, keywords := range keywordsByCurve {
		if slices.ContainsFunc(keywords, func(word string) bool { return strings.Contains(normalized, word) }) ||
			isChain && chainPatterns[curve]().MatchString(cell) {
			curves = append(curves, curve)
		}
	}
	return curves
}

func (l *layout) newCurveError(current row, column int, problem string) error {
	return fmt.Errorf("column %.64q has %.64q, which %s", l.header[column], current.cells[column], problem)
}
