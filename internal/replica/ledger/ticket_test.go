package ledger_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func (f fixture) proveTicket(admit *record.Admit) *record.Admit {
	return admit.ProveTicket(f.Genesis.ClusterID, f.VRFKey)
}

func TestAdmissionNeedsTheProofOfItsTicketFromVersion3(t *testing.T) {
	f := newFixtureAtVersion(2)
	admit := &record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, "joiner", "rack")}
	f.requireRejection(t, f.proveTicket(admit), state.ErrInvalid)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: 3}))
	other := f.proveTicket(&record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, "other", "rack")})
	for _, invalid := range []*record.Admit{admit, admit.ProveTicket(f.Genesis.ClusterID, protocoltest.NewKey("chosen")),
		{Admission: admit.Admission, TicketProof: other.TicketProof}} {
		f.requireRejection(t, invalid, state.ErrInvalid)
	}
	f.CommitBody(f.proveTicket(admit))
	admitted, withoutProof := f.GetView().Registry.FindOperatorByKey(admit.Admission.SigningKey), new(state.Operator)
	if err := wire.Decode(wire.Encode(admitted), withoutProof); err != nil || withoutProof.Ticket == admitted.Ticket {
		t.Fatalf("the ticket follows from the admission alone (error %v)", err)
	}
	if err := f.Reload(); err != nil || f.GetView().Registry.Operators[admitted.ID].Ticket != admitted.Ticket {
		t.Fatalf("a reload changed the ticket (error %v)", err)
	}
}

func TestAbortsGiveANewKeyALimitedNumberOfDraws(t *testing.T) {
	committees := make(map[string]bool)
	for _, abortCount := range []int{0, 2 * state.MaxDrawCount} {
		f := newVersion3Fixture(ledgertest.NewCluster(60, 4, 3))
		for range abortCount {
			committees[fmt.Sprint(f.abortNextSession("vault"))] = true
		}
		for _, member := range f.commitUnsignedKey("vault").Members {
			f.retireOperator(member.Operator, false)
		}
		committees[fmt.Sprint(f.abortNextSession("vault"))] = true
	}
	if len(committees) != state.MaxDrawCount+1 {
		t.Fatalf("%d committees, expected %d and one of replacements", len(committees), state.MaxDrawCount)
	}
}
