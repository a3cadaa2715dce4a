package member

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// auditLimits are separate from suspectLimits, so that no number of unused dealings delays a session.
var auditLimits = fairshare.Limits{TotalRate: 0.1, PeerRate: 0.05, Burst: time.Second}

// MaxAuditedHeaderCount bounds the memory of auditedHeaders, at about 5 MB.
const MaxAuditedHeaderCount = 1 << 14

// auditedHeaders holds the authentic headers of the latest audited dealings. Replicas do not compare theirs, so only a
// member sees that a dealer has sent different late dealings to different replicas.
type auditedHeaders struct {
	*simplelru.LRU[auditedDealer, protocol.Header]
	store HeaderStore
}

type auditedDealer struct {
	context protocol.Digest
	index   protocol.Index
}

func newAuditedHeaders(store HeaderStore) *auditedHeaders {
	// NewLRU fails only for a size below 1.
	headers, _ := simplelru.NewLRU[auditedDealer, protocol.Header](MaxAuditedHeaderCount, nil)
	return &auditedHeaders{headers, store}
}

// compareHeader stores the first authentic header of a dealer, and returns evidence for each different one.
func (a *auditedHeaders) compareHeader(session *protocol.Session, header protocol.Header) *protocol.Evidence {
	dealer := auditedDealer{session.Context, header.Dealer}
	known, isKnown := a.Get(dealer)
	if isKnown && known.HasSameContent(&header) || session.VerifyHeader(&header) != nil {
		return nil
	} else if isKnown {
		return session.NewEquivocationEvidence(known, header)
	}
	header.Constant = slices.Clone(header.Constant) // The original keeps its whole message in memory.
	a.Add(dealer, header)
	a.store.PutAuditedHeader(session.Context, header)
	return nil
}

// RestoreAuditedHeader takes what an earlier process has passed to PutAuditedHeader, oldest first.
func (m *Member) RestoreAuditedHeader(context protocol.Digest, header protocol.Header) {
	m.auditedHeaders.Add(auditedDealer{context, header.Dealer}, header)
}

// handleAuditRequest reports the offenses in dealings that are in no key. It keeps only their headers. The replica
// repeats the request until the response.
func (m *Member) handleAuditRequest(from signature.PublicKey, request *message.DealingAuditRequest) {
	replica := m.config.FindReplica(from)
	cost := descriptorCost + time.Duration(len(request.Dealings))*dealingCost
	if replica < 0 || !m.auditMeter.AdmitWork(m.config.Genesis.Referees[replica].Key, cost, m.config.Loop.Now()) {
		return
	}
	receiver, lacksEpoch := m.newAuditReceiver(&request.Descriptor)
	response := &message.DealingAuditResponse{SessionID: request.Descriptor.SessionID, LacksEpoch: lacksEpoch}
	if lacksEpoch {
		m.config.Sender.Send(from, response)
		return
	}
	hasEvidence := false
	for index := range request.Dealings {
		dealing := &request.Dealings[index]
		if !protocol.NewIndexRange(len(request.Descriptor.Members)).Contains(dealing.Header.Dealer) {
			continue
		}
		if evidence := m.auditDealing(receiver, dealing, request.ExchangeProofs); evidence != nil {
			culprit := receiver.Session.GetDealer(dealing.Header.Dealer).SigningKey
			if !m.quotas[replica].admitCulprit(culprit) {
				continue
			}
			m.config.Host.ReportEvidence(&message.EvidenceSubmission{Culprit: culprit, Evidence: *evidence})
			hasEvidence = true
		}
		response.Dealers.Add(dealing.Header.Dealer)
	}
	// The responses let the replica delete the dealings, so an honest one of the first f + 1 members syncs the headers.
	if hasEvidence || receiver != nil && int(receiver.Index) <= receiver.Session.GetFaultLimit()+1 {
		m.config.Host.RequestSync(func() { m.config.Sender.Send(from, response) })
	} else {
		m.config.Sender.Send(from, response)
	}
}

// auditDealing returns nil if receiver is nil, or finds no offense.
func (m *Member) auditDealing(
	receiver *protocol.Receiver, dealing *protocol.Dealing, proofs protocol.ExchangeProofs,
) *protocol.Evidence {
	if receiver == nil {
		return nil
	}
	evidence := m.auditedHeaders.compareHeader(receiver.Session, dealing.Header)
	if evidence == nil && !receiver.HasValidShare(dealing) {
		_, evidence = receiver.CheckDealing(dealing, proofs)
	}
	return evidence
}

// newAuditReceiver returns no receiver if descriptor is invalid, or if the key file lacks the secret that it names. A
// replica may have stored the dealings before the upgrade from protocol version 6.
func (m *Member) newAuditReceiver(descriptor *protocol.Descriptor) (receiver *protocol.Receiver, lacksEpoch bool) {
	index := protocol.FindIndex(descriptor.Members, m.config.SigningKey)
	described, err := protocol.NewSession(descriptor)
	if err != nil || index == 0 || descriptor.ClusterID != m.config.Genesis.ClusterID ||
		descriptor.Version < protocol.Version6 {
		return nil, false
	}
	keyring := m.config.Host.GetKeyring(described.GetMember(index).Epoch)
	if keyring == nil {
		return nil, true
	}
	if receiver, err = keyring.NewReceiver(described); err != nil { // A last resort can repeat the number of an epoch.
		return nil, true
	}
	return receiver, false
}
