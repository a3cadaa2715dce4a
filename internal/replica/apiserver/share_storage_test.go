package apiserver_test

import (
	"context"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestResponsesWaitForTheSharesOfANewKey(t *testing.T) {
	s := startService(t)
	const body, unstoredText = `{"vault_id":"a"}`, "the shares are not stored"
	withholdShares := func(delaysReads bool) {
		wait := func(_ context.Context, _ []uint64, isRead bool) error {
			if isRead && !delaysReads {
				return nil
			}
			return refusal.New(refusal.TooFewOperators, unstoredText)
		}
		s.waitForShares.Store(&wait)
	}
	withholdShares(false)
	s.requireResponse(t, "CreateKey", body, unstoredText)
	s.requireResponse(t, "CreateKey", body, unstoredText) // The ledger now has the key.
	s.requireResponse(t, "GetKey", body, "public_key")
	withholdShares(true)
	for _, call := range [][2]string{{"GetKey", body}, {"GetVault", body}, {"ListKeys", "{}"}, {"ListEvents", "{}"},
		{"GetKeys", `{"lookups":[` + body + `]}`}} {
		s.requireResponse(t, call[0], call[1], unstoredText)
	}
	s.waitForShares.Store(nil)
	s.requireResponse(t, "CreateKey", body, "public_key")
}
