package vaultfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

var (
	// keywordsByCurve lists parts of normalized cells that imply a curve. The key 0 stands for unsupported curves.
	keywordsByCurve = map[group.ID][]string{
		group.Ed25519:   {"ed25519", "edwards25519", "eddsa"},
		group.Secp256k1: {"secp256k", "ecdsa", "es256k", "bip340", "taproot"},
		0:               {"secp256r", "secp384", "prime256", "nistp", "sr25519", "curve25519", "bls12381"},
	}
	// algorithmColumnPattern matches the normalized names of columns that select a curve.
	algorithmColumnPattern = compileLazily(`curve|kurve|courbe|curva|algo|^alg$|^crv$|keytype|^(sig.*)?scheme$`)
	// chainColumnPattern matches the normalized names of columns that select a chain, and therefore a curve.
	chainColumnPattern = compileLazily(`^((block)?chain|network|asset|coin|token|(crypto)?currency|ticker|symbol)s?` +
		`(id|name|type|code|symbol|ticker)?$`)
	// chainPatterns matches the names and tickers of common chains, also with a suffix such as _TEST.
	chainPatterns = map[group.ID]func() *regexp.Regexp{
		group.Ed25519: compileLazily(
			`(?i)^(sol(ana)?|xlm|stellar|ada|cardano|near|algo(rand)?|apt(os)?|sui|ton)(\PL|$)`),
		group.Secp256k1: compileLazily(
			`(?i)^(btc|bitcoin|eth(ereum)?|evm|ltc|litecoin|doge(coin)?|bch|bnb|bsc|trx|tron|polygon)(\PL|$)`),
	}
)

// checkDefaultCurve keeps a row whose other columns ask for a different curve from silently getting defaultCurve.
func (l *layout) checkDefaultCurve(current row, defaultCurve group.ID) error {
	// chainColumn is the last one that names a chain. Its row needs a cell that implies defaultCurve.
	chainColumn, isDefaultImplied := -1, false
	for column, cell := range current.cells {
		if column == l.vaultColumn || column == l.publicKeyColumn || cell == "" {
			continue
		}
		normalized := normalizeColumnName(cell)
		var impliesDefault, impliesOther bool
		for curve, keywords := range keywordsByCurve {
			if slices.ContainsFunc(keywords, func(word string) bool { return strings.Contains(normalized, word) }) {
				impliesDefault = impliesDefault || curve == defaultCurve
				impliesOther = impliesOther || curve != defaultCurve
			}
		}
		if impliesOther || !impliesDefault && l.isAlgorithmColumn[column] {
			return fmt.Errorf("column %.64q has the curve %s, but the key would be on %s; "+
				"add a column named curve, with ed25519 or secp256k1",
				l.header[column], strings.Trim(fmt.Sprintf("%.64q", cell), `"`), defaultCurve)
		}
		if l.isChainColumn[column] {
			chainColumn = column
			for curve, getPattern := range chainPatterns {
				if isMatch := getPattern().MatchString(cell); isMatch && curve != defaultCurve {
					return l.newChainError(current, column, defaultCurve)
				} else if isMatch {
					impliesDefault = true
				}
			}
		}
		isDefaultImplied = isDefaultImplied || impliesDefault
	}
	if chainColumn >= 0 && !isDefaultImplied {
		return l.newChainError(current, chainColumn, defaultCurve)
	}
	return nil
}

func (l *layout) newChainError(current row, column int, defaultCurve group.ID) error {
	return fmt.Errorf("column %.64q has %.64q, which may need another curve than %s; "+
		"add a column named curve, with ed25519 or secp256k1", l.header[column], current.cells[column], defaultCurve)
}
