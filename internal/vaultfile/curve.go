package vaultfile

import (
	"fmt"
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
)

// checkDefaultCurve keeps a row whose other columns ask for a different curve from silently getting defaultCurve.
func (l *layout) checkDefaultCurve(current row, defaultCurve group.ID) error {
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
	}
	return nil
}
