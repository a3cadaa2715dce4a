package apiserver_test

import (
	"encoding/base64"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func (b fixtureBackend) CheckRetention(uint64) error {
	if b.isPoolUnreachable.Load() {
		return refusal.New(refusal.TooFewOperators, "not stored")
	}
	return nil
}

func TestRepeatedEnrollmentIsConfirmedOnlyWhileItIsInForceAndRetained(t *testing.T) {
	s, spendingKey := startService(t), protocoltest.NewKey("spending").GetSigner()
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", protocoltest.NewKey("alice").GetSigner(),
		spendingKey, nil))
	encodedKey := `"` + base64.StdEncoding.EncodeToString(ledgertest.EncodeKey(spendingKey)) + `"`
	repetition := `{"sequence":1,"credential":{"key":` + encodedKey + `}}`
	s.requireResponse(t, "EnrollSpendingKey", repetition, `"0"`)
	for _, other := range []string{
		`{"sequence":2,"credential":{"key":` + encodedKey + `}}`,
		`{"sequence":1,"credential":{"key":` + formatZeroBytes(32) + `}}`,
		`{"sequence":1,"credential":{"key":` + encodedKey + `},"recovery_key":` + encodedKey + `}`,
	} {
		s.requireResponse(t, "EnrollSpendingKey", other, "4242")
	}
	s.isPoolUnreachable.Store(true)
	s.requireResponse(t, "EnrollSpendingKey", repetition, "not stored")
	s.requireResponse(t, "ReplaceSpendingKey", `{}`, "not stored")
}

func TestRejectionIsReportedWhileThePoolIsUnreachable(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	s.rejectsTenantRecords.Store(true)
	s.isPoolUnreachable.Store(true)
	s.requireResponse(t, "EnrollSpendingKey", `{"sequence":1,"credential":{"key":`+formatZeroBytes(32)+`}}`,
		"this attempt was rejected (the signature is invalid)")
}
