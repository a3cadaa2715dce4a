// Package vaultid detects vault IDs that are displayed like other vault IDs.
//
// The check applies to new vaults only. It is not a ledger rule, because it depends on the Unicode
// version of the build, and replicas of different builds must apply the same records.
package vaultid

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// blankSymbols are printable by category, but have no glyph or replace undecodable text.
	blankSymbols = "\u2800\ufffc\ufffd\U0001d159\U00016fe4"
	// asciiHomoglyphs resemble ASCII punctuation or letters, and are neither dashes nor compatibility characters.
	asciiHomoglyphs = "\u2212\u2043\u02d7\u2500\u2018\u2019\u201a\u201b\u201c\u201d\u2032\u02b9\u02bc\u2044\u2215" +
		"\u2216\u2217\u2223\u2236\u223c\ua789\u01c0\u01c3\u0251\u0261\u0269\u1d04\u1d0f\u1d1c\u1d20\u1d21\u1d22\ua731"
	// latinHomoglyphs are the Cyrillic, Greek, Armenian, Coptic, Cherokee and Lisu letters that have the glyph of a
	// Latin letter.
	latinHomoglyphs = "аеорсухѕіјһԁԛԝӏАВЕКМНОРСТУХЅІЈԚԜӀҮ" + "ονϳΑΒΕΖΗΙΚΜΝΟΡΤΥΧͿ" + "օսոհՕՍՏ" +
		"ⲀⲂⲈⲌⲎⲒⲔⲘⲚⲞⲢⲤⲦⲨⲬⲟⲣⲥ" + "ᎠᎡᎢᎥᎩᎪᎫᎬᎳᎷᎻᎽᏀᏂᏃᏎᏒᏔᏕᏙᏚᏞᏟᏢᏦᏧᏳᏴ" + "ꓐꓑꓒꓓꓔꓖꓗꓙꓚꓜꓝꓟꓠꓡꓢꓣꓦꓧꓪꓫꓬꓮꓰꓲꓳꓴ"
)

// similarScripts have glyphs in common, so one word may use only one of them. Latin is first.
var similarScripts = []*unicode.RangeTable{
	unicode.Latin, unicode.Cyrillic, unicode.Greek, unicode.Armenian, unicode.Coptic, unicode.Cherokee, unicode.Lisu,
}

// CheckUnambiguous refuses a vault ID with invisible or confusable characters.
func CheckUnambiguous(vaultID string) error {
	if isASCII(vaultID) {
		return nil
	}
	var problem string
	switch {
	case strings.ContainsFunc(vaultID, isInvisible) || hasRedundantMark(vaultID):
		problem = "contains an invisible or undecodable character; delete or replace it"
	case strings.ContainsFunc(vaultID, resemblesASCII):
		problem = "contains a character that resembles an ASCII character; use the ASCII character"
	case !norm.NFC.IsNormalString(vaultID):
		problem = "has decomposed accents, so it differs from the same text as typed; convert it to Unicode NFC"
	case slices.ContainsFunc(strings.FieldsFunc(vaultID, isWordSeparator), mixesScripts):
		problem = "mixes similar scripts, such as Latin and Cyrillic, in one word; use one script"
	case mixesDigits(vaultID):
		problem = "mixes the digits of several scripts in one number; use those of one script"
	case resemblesLatin(vaultID):
		problem = "has only letters that resemble Latin letters; use the Latin letters"
	default:
		return nil
	}
	return fmt.Errorf("vault ID %+q %s", vaultID, problem)
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

func isInvisible(character rune) bool {
	return !unicode.IsPrint(character) || strings.ContainsRune(blankSymbols, character) ||
		unicode.In(character, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// hasRedundantMark detects a combining mark that is drawn over an identical mark, or over the dot of i or j.
func hasRedundantMark(text string) bool {
	var previous rune
	for _, character := range norm.NFD.String(text) {
		if character == previous && unicode.Is(unicode.Mn, character) ||
			character == '\u0307' && unicode.Is(unicode.Soft_Dotted, previous) {
			return true
		}
		previous = character
	}
	return false
}

func resemblesASCII(character rune) bool {
	return character >= utf8.RuneSelf && (unicode.Is(unicode.Pd, character) ||
		strings.ContainsRune(asciiHomoglyphs, character) || isASCII(norm.NFKC.String(string(character))))
}

func isWordSeparator(character rune) bool {
	return !unicode.In(character, unicode.Letter, unicode.Mark)
}

// findScript returns an index of similarScripts, or -1.
func findScript(character rune) int {
	return slices.IndexFunc(similarScripts, func(script *unicode.RangeTable) bool {
		return unicode.Is(script, character)
	})
}

func mixesScripts(word string) bool {
	wordScript := -1
	for _, character := range word {
		if script := findScript(character); wordScript < 0 {
			wordScript = script
		} else if script >= 0 && script != wordScript {
			return true
		}
	}
	return false
}

// mixesDigits relies on each script's ten digits being consecutive, and far from any other's.
func mixesDigits(text string) bool {
	var previous rune
	for _, character := range text {
		if unicode.IsDigit(previous) && unicode.IsDigit(character) && max(character-previous, previous-character) > 9 {
			return true
		}
		previous = character
	}
	return false
}

func resemblesLatin(text string) bool {
	return strings.ContainsAny(text, latinHomoglyphs) && !strings.ContainsFunc(text, func(character rune) bool {
		return findScript(character) > 0 && !strings.ContainsRune(latinHomoglyphs, character)
	})
}
