package member

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// auditLimits are separate from suspectLimits, so that no number of unused dealings delays a session.
var auditLimits = fairshare.Limits{TotalRate: 0.1, PeerRate: 0.05, Burst: time.Second}

// handleAuditRequest reports the offenses in dealings that are in no key. It keeps no state of their session. The
// replica repeats the request until the response.
func (m *Member) handleAuditRequest(from signature.PublicKey, request *message.DealingAuditRequest) {
	replica := m.config.FindReplica(from)
	cost := descriptorCost + time.Duration(len(request.Dealings))*dealingCost
	if replica < 0 || !m.auditMeter.AdmitWork(m.config.Genesis.Referees[replica].Key, cost, m.config.Loop.Now()) {
		return
	}
	receiver, hasEvidence := m.newAuditReceiver(&request.Descriptor), false
	response := &message.DealingAuditResponse{SessionID: request.Descriptor.SessionID}
	for index := range request.Dealings {
		dealing := &request.Dealings[index]
		if !protocol.NewIndexRange(len(request.Descriptor.Members)).Contains(dealing.Header.Dealer) {
			continue
		}
		if receiver != nil && !receiver.HasValidShare(dealing) {
			if _, evidence := receiver.CheckDealing(dealing, request.ExchangeProofs); evidence != nil {
				culprit := receiver.Session.GetDealer(dealing.Header.Dealer).SigningKey
				if !m.quotas[replica].admitCulprit(culprit) {
					continue
				}
				m.config.Host.ReportEvidence(&message.EvidenceSubmission{Culprit: culprit, Evidence: *evidence})
				hasEvidence = true
			}
		}
		response.Dealers.Add(dealing.Header.Dealer)
	}
	if hasEvidence {
		m.config.Host.RequestSync(func() { m.config.Sender.Send(from, response) })
	} else {
		m.config.Sender.Send(from, response)
	}
}

// newAuditReceiver returns nil if descriptor is invalid, or names no keys that the member holds. A replica may have
// stored the dealings before the upgrade from protocol version 6.
func (m *Member) newAuditReceiver(descriptor *protocol.Descriptor) *protocol.Receiver {
	index := protocol.FindIndex(descriptor.Members, m.config.SigningKey)
	described, err := protocol.NewSession(descriptor)
	if err != nil || index == 0 || descriptor.ClusterID != m.config.Genesis.ClusterID ||
		descriptor.Version < protocol.Version6 {
		return nil
	}
	keyring := m.config.Host.GetKeyring(described.GetMember(index).Epoch)
	if keyring == nil {
		return nil
	}
	receiver, err := keyring.NewReceiver(described)
	if err != nil {
		return nil
	}
	return receiver
}
