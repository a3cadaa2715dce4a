package record

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ComputeTicketInput returns the VRF input of TicketProof. It covers the first approval, so that a replica cannot
// predict the ticket of a join request.
func (a *Admit) ComputeTicketInput(clusterID protocol.ClusterID) []byte {
	var first signature.Signature
	if len(a.Admission.Approvals) > 0 {
		first = a.Admission.Approvals[0].Signature
	}
	input := protocol.ComputeDigest("ticket-draw", clusterID[:], a.Admission.SigningKey[:], first[:])
	return input[:]
}

// ProveTicket returns a copy with TicketProof.
func (a *Admit) ProveTicket(clusterID protocol.ClusterID, vrfKey *signature.PrivateKey) *Admit {
	return &Admit{Admission: a.Admission, TicketProof: new(vrfKey.ProveVRF(a.ComputeTicketInput(clusterID)))}
}

// provedAdmit is the record kind of an Admit with TicketProof. It exists only inside Record.Transcode.
type provedAdmit Admit

// Transcode implements wire.Value.
func (a *provedAdmit) Transcode(c *wire.Codec) {
	a.Admission.Transcode(c)
	if c.IsDecoding() {
		a.TicketProof = new(signature.VRFProof)
	}
	c.Fixed(a.TicketProof[:])
}
