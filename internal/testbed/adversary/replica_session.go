package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// uncommittedTimeout is how long the members of an uncommittedSession have to answer.
const uncommittedTimeout = time.Second

// uncommittedSession has a committee of the replica's choice. Its key record is valid, but no ledger holds it.
type uncommittedSession struct {
	*protocol.Session
	original         *target
	deadline         time.Duration
	update           message.DisputeUpdate
	inputs           protocol.DisputeInputs
	acknowledgements []protocol.Acknowledgement
	acknowledgedBy   protocol.IndexSet
	done             func(*protocol.Descriptor, *record.Issue)
}

// startUncommittedSession creates another key for the vault of t. It calls done only if every member answers.
func (r *Replica) startUncommittedSession(t *target, done func(*protocol.Descriptor, *record.Issue)) bool {
	if r.uncommitted != nil && r.Loop.Now() < r.uncommitted.deadline {
		return false
	}
	opened := state.Session{ID: protocol.DeriveSessionID(t.vault.Hash, 0, r.random.Uint32()), OpenIndex: t.view.Size,
		VaultHash: t.vault.Hash, Curve: t.vault.Curve, Version: t.view.ProtocolVersion}
	for _, operator := range t.view.Registry.Operators {
		if operator.IsDrawable() && !operator.IsUnavailable() && len(opened.Members) < int(r.Genesis.CommitteeSize) &&
			!r.isListed(operator) && !slices.Contains(r.victims, operator.SigningKey) {
			opened.Members = append(opened.Members, record.EpochID{Operator: operator.ID,
				Epoch: operator.GetCurrentEpoch().Keys.Epoch})
		}
	}
	descriptor, err := t.view.GetDescriptor(&opened)
	if r.logFailure(err) || len(opened.Members) < int(r.Genesis.CommitteeSize) {
		return false
	}
	session, err := protocol.NewSession(descriptor)
	if r.logFailure(err) {
		return false
	}
	signed := r.signDescriptor(descriptor)
	r.uncommitted = &uncommittedSession{Session: session, original: t, deadline: r.Loop.Now() + uncommittedTimeout,
		done:   done,
		update: message.DisputeUpdate{Signed: signed}, acknowledgements: make([]protocol.Acknowledgement,
			len(opened.Members))}
	r.sendToMembers(descriptor, &message.DisputeUpdate{Signed: signed, NeedDealing: true})
	return true
}

func (r *Replica) sendToMembers(descriptor *protocol.Descriptor, sent message.Message) {
	for _, member := range descriptor.Members {
		r.Network.Send(member.SigningKey, sent)
	}
}

// continueUncommittedSession reports whether received belongs to r.uncommitted.
func (r *Replica) continueUncommittedSession(received message.Message) bool {
	s := r.uncommitted
	switch m := received.(type) {
	case *message.DealResponse:
		if s == nil || m.SessionID != s.SessionID {
			return false
		}
		if parsed, err := s.ParseDealing(&m.Dealing); err == nil && !s.update.Held.Contains(m.Dealing.Header.Dealer) {
			s.inputs.Dealings[m.Dealing.Header.Dealer-1], s.update.Dealings = parsed, append(s.update.Dealings, m.Dealing)
			s.update.Held.Add(m.Dealing.Header.Dealer)
			if s.update.Held == s.GetAllIndices() {
				r.sendToMembers(s.Descriptor, &s.update)
			}
		}
	case *message.AcknowledgementSubmission:
		if s == nil || m.SessionID != s.SessionID {
			return false
		}
		if member := m.Acknowledgement.Member; s.GetAllIndices().Contains(member) {
			s.acknowledgements[member-1] = m.Acknowledgement
			s.acknowledgedBy.Add(member)
			if s.acknowledgedBy == s.GetAllIndices() {
				r.finishUncommittedSession(s)
			}
		}
	default:
		return false
	}
	return true
}

func (r *Replica) finishUncommittedSession(s *uncommittedSession) {
	r.uncommitted = nil
	draft := &protocol.KeyDraft{Dispute: &protocol.DisputeRecord{Acknowledgements: s.acknowledgements},
		Qualified: s.GetAllIndices()}
	if key, err := s.BuildKey(draft, &s.inputs, r.getVRFKey(s.original.view)); !r.logFailure(err) {
		r.uncommittedKey = key.Record
		s.done(s.Descriptor, &record.Issue{SessionID: s.SessionID, Key: *key.Record})
	}
}

func (r *Replica) getVRFKey(view *ledger.View) *signature.PrivateKey {
	return identity.NewVRFKeyring(r.keys, int(r.index)).FindKey(view.GetAuthority())
}

// forgeResult flips one bit of a key record and signs that, or returns nil.
func (r *Replica) forgeResult(result message.SessionResult) message.Message {
	view := r.node.GetView()
	session, err := view.FindSession(result.SessionID)
	if err != nil {
		return nil
	}
	descriptor, err := view.GetDescriptor(session)
	if r.logFailure(err) {
		return nil
	}
	result.Record.Ciphertexts = flipFirstBit(result.Record.Ciphertexts)
	result.Verifications = r.forgeVerifications(descriptor, &result.Record)
	return &result
}

func (r *Replica) forgeVerifications(descriptor *protocol.Descriptor, key *protocol.KeyRecord) []protocol.Approval {
	vrfKey := r.node.GetView().GetAuthorityAt(descriptor.OpenIndex).VRFKey
	return r.forgeApprovals(protocol.ComputeVerificationDigest(descriptor.ComputeContext(), vrfKey, key),
		protocol.VerificationQuorum)
}

// attackOpenSession closes a session with the record of an uncommitted one or with the replica's own public key, or
// aborts it to obtain another committee.
func (r *Replica) attackOpenSession(descriptor *protocol.Descriptor) {
	t := r.drawTarget(r.node.GetView())
	if t == nil {
		return
	}
	if descriptor.IsReshare() || r.random.IntN(4) == 0 {
		abort := r.newCommand(&record.Abort{SessionID: descriptor.SessionID, Reason: "too few dealers"})
		if r.node.GetReplica().Propose(wire.Encode(abort), func(any, error) {}) == nil {
			r.reportAttack("abort-session", cheat.StageInjected)
		}
		return
	}
	r.proposeForgery(recordForgery{"commit-own-key", func(r *Replica, t *target) *state.Command {
		key := *cmp.Or(r.uncommittedKey, t.Record)
		if r.uncommittedKey == nil || r.random.IntN(2) == 0 {
			ownKey := r.keys.SigningKey.GetPublicKey()
			key.PublicKey = ownKey[:]
		}
		return r.newCommand(&record.Issue{SessionID: descriptor.SessionID, Key: key,
			Verifications: r.forgeVerifications(descriptor, &key)})
	}}, t)
}
