package adversary

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// substituteDealing returns the dealing to send in place of the honest one, or
// nil to send none yet. It is the same every time, so that the operator commits
// no offense other than the planned one.
func (o *operator) substituteDealing(s *operatorSession, honest *protocol.Dealing) *protocol.Dealing {
	if s.dealing != nil {
		return s.dealing
	}
	behavior := s.group.Behavior
	s.victims, s.honestDealing = o.selectShareVictims(s), honest
	if s.victims == 0 && behavior != cheat.MalformedDealing && behavior != cheat.RogueKey &&
		behavior != cheat.WrongConstant {
		s.dealing = honest
		return honest
	}
	parsed, err := s.ParseDealing(honest)
	key := o.loadSigningKey(o.Name)
	if o.logFailure(err) || key == nil {
		return nil
	}
	stage := cheat.StageDelivered // Whoever receives a malformed dealing can convict its dealer.
	switch behavior {
	case cheat.MalformedDealing:
		s.dealing = createMalformedDealing(s.Session, parsed, s.drawVariant(malformedVariantCount))
	case cheat.WrongConstant:
		s.dealing = createMalformedDealing(s.Session, parsed, malformedPossession)
	case cheat.RogueKey:
		// The attack needs the other constant terms, which the leader serves in a dispute.
		others, count := s.constants.computeSum(s.Group, s.GetAllIndices())
		if count < int(s.Threshold)-1 {
			return nil
		}
		cancelConstants(s.Session, parsed, others, s.honestMembers)
		s.dealing = encodeDealing(s.Session, parsed)
	default:
		isSecondOfPair := s.selectDealers(s.group).CountBelow(s.dealer)%2 == 1
		corruptShares(s.Group, parsed.Ciphertexts, s.victims, behavior == cheat.CancelingShares && isSecondOfPair)
		s.dealing, stage = encodeDealing(s.Session, parsed), cheat.StageInjected
	}
	o.reportStage(s, stage)
	return signDealing(s.Session, s.dealing, key)
}

// selectShareVictims returns the members that get an invalid share.
func (o *operator) selectShareVictims(s *operatorSession) (victims protocol.IndexSet) {
	switch s.group.Behavior {
	case cheat.InvalidShare:
		return s.drawVictims(s.group)
	case cheat.CancelingShares:
		// Dealers pair up in index order. One without a partner deals honestly.
		if dealers := s.selectDealers(s.group); dealers.CountBelow(s.dealer) < dealers.Count()&^1 {
			return s.drawVictims(s.group)
		}
	case cheat.PoisonAbsent:
		for member := range s.honestMembers.All() {
			if slices.Contains(s.plan.OfflineOperators, o.names[s.GetMember(member).SigningKey]) {
				victims.Add(member)
			}
		}
	}
	return victims
}

// substituteJustification returns the justification to send in place of the honest one, or nil to send none.
func (o *operator) substituteJustification(s *operatorSession, honest *protocol.Justification) *protocol.Justification {
	var err error
	justification := honest
	switch behavior := s.group.Behavior; {
	case behavior == cheat.WithholdAnswer:
		o.reportStage(s, cheat.StageInjected)
		return nil
	case behavior == cheat.BiasKey:
		o.reportStage(s, cheat.StageInjected)
		if selectDropouts(s.Session, &s.constants, s.selectDealers(s.group)).Contains(s.dealer) {
			return nil
		}
	case behavior == cheat.InvalidJustification && s.dealing != nil:
		if justification, err = o.corruptJustification(s, *honest); justification != nil {
			o.reportStage(s, cheat.StageDelivered)
		}
	case s.victims != 0 && honest.Receipt.UsesPads():
		justification = o.signJustification(s, protocoltest.AdaptPadJustification(s.Session, honest, s.honestDealing,
			s.dealing))
	case s.victims != 0 && s.IsReshare():
		return nil // The polynomial depends on the previous share, which only the node holds.
	case s.victims != 0:
		justification, err = o.justifySubstitute(s, honest.Receipt.Recipients)
	}
	o.logFailure(err)
	return justification
}

// justifySubstitute returns a valid justification of the dealing with invalid ordinary shares.
func (o *operator) justifySubstitute(
	s *operatorSession, recipients protocol.IndexSet,
) (*protocol.Justification, error) {
	keyring, _, err := o.loadKeyring(s.GetDealer(s.dealer).Epoch)
	if err != nil {
		return nil, err
	}
	dealer, err := keyring.NewDealer(s.Session, nil)
	if err != nil {
		return nil, err
	}
	return dealer.CreateJustification(s.dealing, recipients, s.newStream("justification"))
}

// corruptJustification signs a valid encryption of wrong shares, a damaged one, or a wrong pad tag.
func (o *operator) corruptJustification(
	s *operatorSession, justification protocol.Justification,
) (_ *protocol.Justification, err error) {
	switch variant := s.drawVariant(3); {
	case variant == 0 && justification.Receipt.UsesPads():
		content := protocoltest.Require(s.DecodePadJustification(&justification))
		content.Uses[0].Difference[1] ^= 1
		justification = *s.EncodePadJustification(s.dealer, justification.Receipt.Recipients, content)
	case variant == 0:
		justification.Encryption, err = encryptZeroShares(s, &justification.Receipt)
	case variant == 1:
		justification.Encryption = flipFirstBit(justification.Encryption)
	default:
		justification.Receipt.PadTags = flipFirstBit(justification.Receipt.PadTags)
	}
	if err != nil {
		return nil, err
	}
	return o.signJustification(s, &justification), nil
}

// signJustification adds both signatures, for the dealing that the operator has sent. It returns nil without a key.
func (o *operator) signJustification(
	s *operatorSession, justification *protocol.Justification,
) *protocol.Justification {
	key := o.loadSigningKey(o.Name)
	if key == nil {
		return nil
	}
	justification.Receipt.Signature = key.Sign(s.ComputeReceiptDigest(&s.dealing.Header, &justification.Receipt))
	justification.Signature = key.Sign(s.ComputeJustificationDigest(&s.dealing.Header, justification))
	return justification
}

func encryptZeroShares(s *operatorSession, receipt *protocol.Receipt) ([]byte, error) {
	parsed, err := s.ParseDealing(s.dealing)
	if err != nil {
		return nil, err
	}
	statement, err := s.NewEncryptionStatement(parsed, receipt)
	if err != nil {
		return nil, err
	}
	return pve.Encrypt(statement, slices.Repeat([]group.Scalar{s.Group.NewScalar()}, len(statement.Indices)),
		s.newStream("justification"))
}

func flipFirstBit(data []byte) []byte {
	flipped := slices.Clone(data)
	flipped[0] ^= 1
	return flipped
}

// accuseFalsely sends one signed complaint about a valid share from an honest
// dealer. It reveals the true pairwise secret, or claims another one.
func (o *operator) accuseFalsely(s *operatorSession, leader signature.PublicKey, dealings []protocol.Dealing) {
	member := protocol.FindIndex(s.Members, o.key)
	index := slices.IndexFunc(dealings, func(dealing protocol.Dealing) bool {
		return s.honestDealers.Contains(dealing.Header.Dealer)
	})
	if member == 0 || index < 0 || s.reported[reportKey{o.key, cheat.StageDelivered}] {
		return
	}
	keyring, key, err := o.loadKeyring(s.GetMember(member).Epoch)
	if o.logFailure(err) {
		return
	}
	receiver, err := keyring.NewReceiver(s.Session)
	if o.logFailure(err) {
		return
	}
	evidence := s.NewDealingEvidence(&dealings[index])
	dealer, subject := evidence.Header.Dealer, s.ComputeHeaderDigest(&evidence.Header)
	evidence.Complaint = receiver.CreateComplaint(dealer, subject)
	if s.drawVariant(2) == 1 {
		evidence.Complaint.SharedSecret = s.GetMember(member).ExchangeKey
		evidence.Complaint.Signature = key.Sign(s.ComputeComplaintDigest(dealer, subject, evidence.Complaint))
	}
	o.reportStage(s, cheat.StageDelivered)
	o.Network.Send(leader, &message.EvidenceSubmission{Culprit: s.GetDealer(dealer).SigningKey, Evidence: *evidence})
}

func (o *operator) loadKeyring(epoch uint32) (*protocol.Keyring, *signature.PrivateKey, error) {
	keys, err := o.Coalition.LoadKeys(o.Name)
	if err != nil {
		return nil, nil, err
	}
	for _, stored := range keys.Epochs {
		if stored.Epoch == epoch {
			return protocol.NewKeyring(o.Genesis.ClusterID, keys.SigningKey, epoch, stored.Secret), keys.SigningKey, nil
		}
	}
	return nil, nil, fmt.Errorf("the key file of %s lacks epoch %d", o.Name, epoch)
}
