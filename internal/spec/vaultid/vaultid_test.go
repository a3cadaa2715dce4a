package vaultid

import (
	"strings"
	"testing"
)

func TestDistinctiveIDsAreAccepted(t *testing.T) {
	for _, vaultID := range []string{
		"vault-1", "=1+1", "café", "Müller & Söhne", "Işık", "Việt", "сейф-1", "vault-сейф", "θησαυρός", "金库-1",
		"ウォレットA", "금고", "خزنة", "कोष", "น้ำ", "🔑", "ᏣᎳᎩ-ᎦᏬᏂᎯᏍᏗ", "ꓡꓲꓢꓴ-ꓥꓳꓹ", "হিসাব-১০০১", "vault-١٢",
	} {
		if err := CheckUnambiguous(vaultID); err != nil {
			t.Error(err)
		}
	}
}

func TestAmbiguousIDsAreRefused(t *testing.T) {
	for expected, vaultIDs := range map[string][]string{
		"invisible": {
			"v\ufe0f", "v\u3164", "v\u034f", "v\u200b", "v\u00ad1", "v\u202e", "v\u2800", "v\U000e0100", "v\u00a01",
			"v\ufffd", "v\ue000", "i\u0307", "é\u0301",
		},
		"resembles an ASCII": {"v\u20131", "v\u22121", "v-\uff11", "\ufb01le", "\U0001d42f", "O\u2019Brien"},
		"NFC":                {"cafe\u0301"},
		"mixes":              {"v\u0430ult-1", "с\u0065йф"},
		"resemble Latin":     {"\u0410-1", "vault-\u0391", "\ua4d0\ua4d4\ua4da-1", "\u13ac\u13a2\u13bb-1"},
		"digits":             {"client-1\u09e6\u09e61", "\u0660\u06f0"},
	} {
		for _, vaultID := range vaultIDs {
			if err := CheckUnambiguous(vaultID); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%+q: received %v, expected %q", vaultID, err, expected)
			}
		}
	}
}
