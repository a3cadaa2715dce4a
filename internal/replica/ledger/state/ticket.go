package state

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// deriveTicket returns the ticket of an operator from the genesis or from before protocol version 3. The operator
// cannot predict the first signature of its admission. Without the hash, the signer could give many operators one
// ticket, and so adjacent ranks for every key.
func deriveTicket(admission *protocol.Admission) protocol.Digest {
	if len(admission.Approvals) == 0 {
		return protocol.Digest{}
	}
	return protocol.ComputeDigest("ticket", admission.SigningKey[:], admission.Approvals[0].Signature[:])
}

// prepareTicket takes operator's ticket from the VRF, from protocol version 3. The seeds of existing keys are public,
// so a signer could otherwise search for a signature that ranks first for one of them.
func prepareTicket(view *View, a *record.Admit, operator *Operator) (mutation, error) {
	if !view.Rules.RanksCommittees && a.TicketProof == nil {
		return func(*transaction) {}, nil
	}
	if !view.Rules.RanksCommittees || a.TicketProof == nil ||
		!signature.VerifyVRF(view.GetAuthority().VRFKey, a.ComputeTicketInput(view.Genesis.ClusterID), *a.TicketProof) {
		return nil, newRejection(ErrInvalid, "the ticket proof of operator %s is missing or invalid at protocol version %d",
			operator.Name, view.ProtocolVersion)
	}
	output, err := a.TicketProof.ComputeOutput()
	copy(operator.Ticket[:], output[:])
	return func(t *transaction) {
		t.writeRow(table.Tickets.NewIndexKey(uint64(operator.ID)), (*table.DigestRow)(&operator.Ticket))
	}, err
}

func (v *View) loadTickets() error {
	for _, operator := range v.Registry.Operators[len(v.Genesis.Operators):] {
		_, err := v.Rows.FindRow(table.Tickets.NewIndexKey(uint64(operator.ID)), (*table.DigestRow)(&operator.Ticket))
		if err != nil {
			return err
		}
	}
	return nil
}
