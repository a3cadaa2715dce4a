package apiserver_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRepeatedLinkIsConfirmedOnlyWhileItIsTheHighestAndCertified(t *testing.T) {
	s, firstKey := startService(t), protocoltest.NewKey("first").GetSigner()
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", protocoltest.NewKey("alice").GetSigner(),
		firstKey, nil))
	s.fixture.CommitBody(s.fixture.SignAction(&record.RevokeTenant{Name: "alice"}))
	s.rejectsTenantRecords.Store(true)
	submitLink := func(link protocol.ChainLink, expectedText string) {
		t.Helper()
		request := &keyforgev1.ReplaceSpendingKeyRequest{Sequence: link.Sequence, SpendingKey: link.SpendingKey,
			Signature: link.Signature}
		s.requireResponse(t, "ReplaceSpendingKey", string(protocoltest.Require(protojson.Marshal(request))), expectedText)
	}
	firstLink := protocol.ChainLink{SpendingKey: ledgertest.EncodeKey(firstKey)}
	submitLink(firstLink, `"0"`)
	extension := ledgertest.NewLink(s.fixture.GetView(), "alice", protocoltest.NewKey("second").GetSigner())
	unextended := s.fixture.GetView()
	s.fixture.CommitBody(extension)
	link := *extension.Chain.Latest
	submitLink(link, `"0"`)
	submitLink(firstLink, "REASON_REJECTED")
	submitLink(protocol.ChainLink{Sequence: link.Sequence, SpendingKey: link.SpendingKey}, "REASON_REJECTED")
	s.witnessedView.Store(unextended)
	submitLink(link, "not certified yet")
}
