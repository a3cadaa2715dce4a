package vaultfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// unsupported stands for the curves and signature schemes that no Keyforge key serves, such as ECDSA.
const unsupported group.ID = 0

var (
	// keywordsByCurve lists parts of normalized cells that imply a curve.
	keywordsByCurve = map[group.ID][]string{
		group.Ed25519:   {"ed25519", "edwards25519", "eddsa"},
		group.Secp256k1: {"secp256k", "bip340", "schnorr", "taproot", "p2tr"},
		unsupported: {"ecdsa", "es256k", "p2pkh", "p2wpkh", "p2sh", "p2wsh", "secp256r", "secp384", "prime256", "nistp",
			"sr25519", "curve25519", "bls12381"},
	}
	// algorithmColumnPattern matches the normalized names of columns that select a curve.
	algorithmColumnPattern = compileLazily(`algo|` + schemeColumnNames)
	// schemeColumnPattern omits from those the names in which "algo" is a ticker or a part of other words.
	schemeColumnPattern = compileLazily(`algorit|algo(id|name|type)?s?$|sig.*algo|algo.*sig|` + schemeColumnNames)
	// unrelatedAlgorithmPattern matches the normalized names of columns whose algorithm is no signature scheme.
	unrelatedAlgorithmPattern = compileLazily(`hash|digest|checksum|encryption|compression|consensus`)
	// chainColumnPattern matches the normalized names of columns that select a chain, and therefore a curve.
	chainColumnPattern = compileLazily(`(^((block)?chain|network|asset|coin|token|(crypto)?currency|ticker|symbol)s?|` +
		`chain|network|asset|coin|ticker)(id|name|type|code|symbol|ticker)?$`)
	// networkColumnPattern distinguishes the columns of chains from those of assets.
	networkColumnPattern = compileLazily(`chain|network|` + platformColumnNames)
	// platformColumnPattern matches the normalized names of columns that may hold the chain of the row's asset.
	platformColumnPattern = compileLazily(platformColumnNames)
	// tickerPattern matches the cells that name a chain in a column of any name.
	tickerPattern = compileLazily(`(?i)^((` + networkNames + `|` + ethereumNetworkNames + `)[-_ ]*)?` +
		`(eth(er(eum)?)?|btc|bitcoin|solana)([-_ (]*(` + networkNames + `|` + ethereumNetworkNames + `)\)?)?$`)
	// currencyColumnPattern matches the normalized names of columns that hold an asset or a national currency.
	currencyColumnPattern = compileLazily(`currenc|token|symbol`)
	// quantityColumnPattern excludes from those the columns that hold a number.
	quantityColumnPattern = compileLazily(`(tokens?|currency)(count|amount|balance|quantity|qty|decimals|price|limit)`)
	// confirmingColumnPattern matches the normalized names of columns that can hold only the row's own chain or asset.
	confirmingColumnPattern = compileLazily(`^((` + assetColumnNames + `|vault|wallet|deposit|blockchain)?` +
		`((block)?chain|network)|` + assetColumnNames + `|ticker|symbol)s?(id|name|type|code|symbol|ticker)?$`)
	// ambiguousColumnPattern matches the normalized names of columns that may hold those, and reach confirmedByCurve.
	ambiguousColumnPattern = compileLazily(`^currency(id|name|type|code|symbol|ticker)?$|` + platformColumnNames)
	// assetColumnPattern matches the normalized names of columns whose asset only a chain can confirm.
	assetColumnPattern = compileLazily(`^(crypto|digital|vault|wallet|deposit)?(` + assetColumnNames +
		`|ticker|symbol)s?(id|name|type|code|symbol|ticker)?$`)
	// opaqueAssetPattern matches the cells that name no particular asset: numbers, UUIDs and categories.
	opaqueAssetPattern = compileLazily(`(?i)^(\d+|[\da-f]{8}(-[\da-f]{4}){4}[\da-f]{8}|crypto(currency)?|native|coin)$`)
	// quantityUnitPattern captures the ticker or currency code that follows a number.
	quantityUnitPattern = compileLazily(`\d\s*([A-Z]{3,5})$`)
	// curveNamePattern matches the names of the supported curves.
	curveNamePattern = compileLazily(`(?i)ed(wards)?25519|secp256k1`)
	// currencyNamePattern matches the names of common national currencies.
	currencyNamePattern = compileLazily(`(?i)^(euro|(us )?dollar|pound( sterling)?|(swiss )?franc|yen)s?$`)
	// schemePattern matches the normalized cells that name a signature scheme, and not only a curve.
	schemePattern = compileLazily(`eddsa|bip340|schnorr|taproot|p2tr`)
	// foreignNamePattern matches addresses, wrapped assets and units, in which a ticker does not name the row's chain.
	foreignNamePattern = compileLazily(
		`(?i)[a-z\d]{32,}|\b((wrapped|bridged|pegged) (btc|bitcoin|eth(er(eum)?)?)|base units?)\b`)
	// neutralWordPattern matches the common assets and network names that exist on several chains.
	neutralWordPattern = compileLazily(`(?i)^(usd[ct]|dai|beta|` + networkNames + `)$`)
	// chainPatterns matches the names and tickers of common chains, as any word of a cell.
	chainPatterns = map[group.ID]func() *regexp.Regexp{
		group.Ed25519: compileLazily(
			`(?i)(^|\PL)(sol(ana)?|xlm|stellar|ada|cardano|near|algo(rand)?|apt(os)?|sui|ton)(\PL|$)`),
		group.Secp256k1: compileLazily(`(?i)(^|\PL)(t?btc|bitcoin|ltc|litecoin)(\PL|$)`),
		unsupported: compileLazily(`(?i)(^|\PL)(eth(er(eum)?)?|etc|evm|[et]rc-?20|bep-?20|doge(coin)?|bch|bsv|` +
			`bitcoin.?(cash|sv|gold)|bnb|bsc|trx|tron|polygon|matic|pol|avax|avalanche|arb(itrum)?|optimism|base|` +
			`atom|cosmos|fil(ecoin)?|zec|zcash|dash|` + ethereumNetworkNames + `)(\PL|$)`),
	}
)

const (
	schemeColumnNames    = `curve|kurve|courbe|curva|^alg$|^crv$|keytype|^(sig.*)?scheme$|addresstype`
	assetColumnNames     = `asset|coin|token|cryptocurrency`
	platformColumnNames  = `^(protocol|platform)(id|name|type|code|symbol|ticker)?$`
	networkNames         = `test(net)?\d?|mainnet|devnet|signet|regtest`
	ethereumNetworkNames = `sepolia|holesky|hoodi|goerli`
)

// confirmationLevel orders the cells that can confirm a row's curve, from the weakest to the strongest.
type confirmationLevel int

const (
	// confirmedByCurve needs ed25519 in the curve column. Most chains on secp256k1 need ECDSA.
	confirmedByCurve confirmationLevel = iota + 1
	confirmedByAsset
	// confirmedByChain needs a known chain or a signature scheme.
	confirmedByChain
	// confirmedByScheme needs a signature scheme.
	confirmedByScheme
)

// checkCurve refuses a row whose other columns contradict curve, or name a chain or an asset for which no cell confirms
// it. Without isExplicit, curve is only the default, so any cell can contradict it.
func (l *layout) checkCurve(current row, curve group.ID, isExplicit bool) error {
	var actualLevel, requiredLevel confirmationLevel
	var chainColumn int // The column that needs requiredLevel.
	if isExplicit && curve == group.Ed25519 {
		actualLevel = confirmedByCurve
	}
	for column, cell := range current.cells {
		isChain := l.isChainCell(column, cell) || l.isPlatformColumn[column] && len(listImpliedCurves(cell, false)) == 0 &&
			(len(listImpliedCurves(cell, true)) > 0 || l.hasChainCell(current))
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
		case len(implied) == 0 && l.isSchemeColumn[column]:
			requiredLevel, chainColumn = confirmedByScheme, column
		case len(implied) > 0 && schemePattern().MatchString(normalizeColumnName(cell)):
			actualLevel = confirmedByScheme
		case len(implied) > 0 && !isChain && curve == group.Ed25519:
			actualLevel = max(actualLevel, confirmedByCurve)
		case isChain:
			level := confirmedByAsset
			if l.isNetworkColumn[column] {
				level = confirmedByChain
			}
			name, columnName := curveNamePattern().ReplaceAllLiteralString(cell, " "), normalizeColumnName(l.header[column])
			if isKnown := hasOnlyKnownWords(name, curve); isKnown && len(listImpliedCurves(name, true)) > 0 {
				if ambiguousColumnPattern().MatchString(columnName) {
					level = confirmedByCurve
				} else if !confirmingColumnPattern().MatchString(columnName) {
					continue // The ticker may be the unit of a value or of a wrapped asset, so it confirms no other cell.
				}
				actualLevel = max(actualLevel, level)
			} else if isAsset := assetColumnPattern().MatchString(columnName); isKnown && (!isAsset || curve == group.Ed25519) ||
				l.isCurrencyColumn[column] && isNationalCurrency(cell) {
				level = confirmedByCurve
			} else if (isAsset || ambiguousColumnPattern().MatchString(columnName)) && !opaqueAssetPattern().MatchString(cell) {
				level = confirmedByChain
			}
			if level > requiredLevel {
				requiredLevel, chainColumn = level, column
			}
		}
	}
	switch {
	case actualLevel >= requiredLevel:
		return nil
	case curve == group.Secp256k1:
		return l.newCurveError(current, chainColumn, "is not known to accept BIP 340 signatures, and Keyforge has no "+
			"ECDSA; if it accepts them, add a column named algorithm, with bip340")
	case requiredLevel == confirmedByCurve:
		return l.newCurveError(current, chainColumn, fmt.Sprintf("may need another curve than %s; %s", curve, curveHint))
	}
	return l.newCurveError(current, chainColumn, "is not known to accept Ed25519 signatures; if it accepts them, add a "+
		"column named algorithm, with eddsa")
}

// isChainCell reports whether cell names a chain or an asset, regardless of the other cells of its row.
func (l *layout) isChainCell(column int, cell string) bool {
	return l.isChainColumn[column] || tickerPattern().MatchString(cell) ||
		l.isCurrencyColumn[column] && !isNationalCurrency(cell) || l.isQuantityColumn[column] && hasTicker(cell)
}

func (l *layout) hasChainCell(current row) bool {
	for column, cell := range current.cells {
		if column != l.vaultColumn && cell != "" && l.isChainCell(column, cell) && !isNationalCurrency(cell) {
			return true
		}
	}
	return false
}

const curveHint = "set a column named curve to ed25519 for Solana and other EdDSA chains, or to secp256k1 for Taproot"

func isNationalCurrency(cell string) bool {
	_, err := currency.ParseISO(cell)
	return err == nil || currencyNamePattern().MatchString(cell)
}

// hasTicker reports whether quantity names a known chain, or has a unit that is no national currency.
func hasTicker(quantity string) bool {
	unit := quantityUnitPattern().FindStringSubmatch(quantity)
	return unit != nil && !isNationalCurrency(unit[1]) || len(listImpliedCurves(quantity, true)) > 0
}

// hasOnlyKnownWords reports whether cell has words, and each is neutral or names a chain on curve.
func hasOnlyKnownWords(cell string, curve group.ID) bool {
	words := strings.FieldsFunc(cell, func(character rune) bool { return !unicode.IsLetter(character) })
	return len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool {
		return !neutralWordPattern().MatchString(word) && !chainPatterns[curve]().MatchString(word)
	})
}

func listImpliedCurves(cell string, isChain bool) (curves []group.ID) {
	normalized := normalizeColumnName(cell)
	if isChain {
		cell = foreignNamePattern().ReplaceAllLiteralString(cell, " ")
	}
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
