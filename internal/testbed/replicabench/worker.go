package replicabench

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// draftSource is the daemon.Middleware of a separate worker. It exchanges a real session's messages with the worker's
// replica, but answers each assignment and each request for a verification with a precomputed draft.
type draftSource struct {
	message.Handler
	replicaName string
	isDisputed  bool

	network      message.Sender
	replicaIndex int
	replicaKey   signature.PublicKey
	records      map[group.ID]*protocol.KeyRecord
	// verifiers lists the workers of the other replicas, and replicaByWorker holds their replicas' indices.
	verifiers       []signature.PublicKey
	replicaByWorker map[signature.PublicKey]uint8
	// statusNumbers holds the latest message.SessionStatus.Number of each assigned session.
	statusNumbers map[protocol.SessionID]uint32
}

// WrapSender implements daemon.Middleware.
func (s *draftSource) WrapSender(environment *daemon.Environment, network message.Sender) message.Sender {
	genesis := environment.Genesis
	s.network, s.replicaIndex = network, max(protocol.FindPartyByName(genesis.Referees, s.replicaName), 0)
	s.replicaKey, s.records = genesis.Referees[s.replicaIndex].Key, precomputeRecords(genesis, s.isDisputed)
	s.replicaByWorker, s.statusNumbers = make(map[signature.PublicKey]uint8), make(map[protocol.SessionID]uint32)
	return network
}

// WrapHandler implements daemon.Middleware.
func (s *draftSource) WrapHandler(node message.Handler) message.Handler {
	s.Handler = node
	return s
}

// HandleMessage implements message.Handler.
func (s *draftSource) HandleMessage(from signature.PublicKey, received message.Message) {
	switch m := received.(type) {
	case *message.WorkerAssignment:
		s.runSession(m)
	case *message.KeyVerificationRequest:
		s.network.Send(s.replicaKey, &message.VerifiedDraft{SessionID: m.Descriptor.SessionID,
			DraftDigest: m.Descriptor.VaultHash, Runner: s.replicaByWorker[from], Descriptor: &m.Descriptor,
			Record: s.records[m.Descriptor.Curve]})
	case *message.SessionStatus:
		s.statusNumbers[m.SessionID] = m.Number
	case *message.DraftReceipt:
		s.network.Send(s.replicaKey, &message.FinalDraft{SessionID: m.SessionID, DraftDigest: m.DraftDigest,
			StatusNumber: s.statusNumbers[m.SessionID]})
	case *message.Release:
		delete(s.statusNumbers, m.SessionID)
	case *message.WorkerList:
		s.addVerifiers(m)
		s.Handler.HandleMessage(from, m)
	default:
		s.Handler.HandleMessage(from, m)
	}
}

func (s *draftSource) addVerifiers(list *message.WorkerList) {
	for _, worker := range list.Workers {
		if int(list.Replica) != s.replicaIndex && !slices.Contains(s.verifiers, worker.Key) {
			s.verifiers, s.replicaByWorker[worker.Key] = append(s.verifiers, worker.Key), list.Replica
		}
	}
}

func (s *draftSource) runSession(assignment *message.WorkerAssignment) {
	if len(s.verifiers) == 0 { // The leader assigns the session again.
		return
	}
	descriptor := &assignment.Signed.Descriptor
	s.statusNumbers[assignment.SessionID] = assignment.Number
	verifier := s.verifiers[int(assignment.SessionID[1])%len(s.verifiers)]
	s.network.Send(verifier, &message.KeyVerificationRequest{Descriptor: *descriptor})
	s.network.Send(s.replicaKey, &message.VerifiedDraft{SessionID: assignment.SessionID, DraftDigest: descriptor.VaultHash,
		Runner: uint8(s.replicaIndex), Record: s.records[descriptor.Curve]})
}
