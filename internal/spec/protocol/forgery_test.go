package protocol_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func newSmallSession() (*protocoltest.Cluster, *protocoltest.Session) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	return cluster, cluster.NewSession(group.Ed25519)
}

func getError[T any](_ T, err error) error { return err }

func TestEveryPartOfADisputedRecordIsVerified(t *testing.T) {
	cluster, s := newSmallSession()
	valid, _ := s.IssueDisputed(0b0111, 0b1000)
	valid.Dispute.ExcludedHeaders = []protocol.Header{s.Dealings[3].Header}
	requireSuccess(t, s.VerifyKeyRecord(valid, cluster.Genesis.VRFKey))
	for _, c := range []struct {
		expected     string
		changeRecord func(*protocol.KeyRecord)
	}{
		{"proof of possession", func(r *protocol.KeyRecord) { r.Possession[len(r.Possession)-9] ^= 1 }},
		{"invalid signature", func(r *protocol.KeyRecord) { r.Headers[0].Signature[40] ^= 1 }},
		{"invalid signature", func(r *protocol.KeyRecord) { r.Dispute.ExcludedHeaders[0].Signature[40] ^= 1 }},
		{"invalid signature", func(r *protocol.KeyRecord) { r.Dispute.Acknowledgements[0].Signature[40] ^= 1 }},
		{"invalid signature", func(r *protocol.KeyRecord) { r.Dispute.Receipts[0].Signature[40] ^= 1 }},
		{"dealer index 5", func(r *protocol.KeyRecord) { r.Dispute.ExcludedHeaders[0].Dealer = 5 }},
		{"unknown ejected member", func(r *protocol.KeyRecord) { r.Dispute.Ejected = 0b10000 }},
		{"not from a qualified dealer", func(r *protocol.KeyRecord) {
			r.Dispute.Receipts = append(r.Dispute.Receipts, s.Justify(4, 0b1000).Receipt)
		}},
	} {
		var changed protocol.KeyRecord
		requireSuccess(t, wire.Decode(wire.Encode(valid), &changed))
		c.changeRecord(&changed)
		requireError(t, s.VerifyKeyRecord(&changed, cluster.Genesis.VRFKey), c.expected)
	}
}

func TestEndorsementsDoNotValidateAnInconsistentTranscript(t *testing.T) {
	cluster, s := newSmallSession()
	newEndorsed := func(s *protocoltest.Session, dealerCount int, commitments []byte) *protocol.Certificate {
		var parsed []*protocol.ParsedDealing
		for _, dealing := range s.Dealings[:dealerCount] {
			parsed = append(parsed, protocoltest.Require(s.ParseDealing(dealing)))
		}
		certificate := &protocol.Certificate{Transcript: s.CombineDealings(parsed),
			Possession: protocoltest.Require(s.AggregatePossession(parsed))}
		if commitments != nil {
			certificate.Commitments = commitments
		}
		for index, digest := range s.ListEndorsementDigests(&certificate.Transcript) {
			certificate.Endorsements = append(certificate.Endorsements, s.SignAsDealer(protocol.Index(index+1), digest))
		}
		return certificate
	}
	valid, chosen := newEndorsed(s, 4, nil), cluster.NewSession(group.Ed25519).NewCertificate().Commitments
	requireSuccess(t, s.VerifyUnanimousCertificate(valid))
	requireError(t, s.VerifyUnanimousCertificate(newEndorsed(s, 4, chosen)), "not the sum")
	requireError(t, s.VerifyUnanimousCertificate(newEndorsed(s, 4, valid.Commitments[:64])), "expected 3 points")
	requireError(t, s.VerifyUnanimousCertificate(newEndorsed(s, 3, nil)), "3 dealers, expected all")
	reshare := cluster.NewReshare(s, s.IssueUnanimous(), 0)
	requireSuccess(t, reshare.VerifyUnanimousCertificate(newEndorsed(reshare, 3, nil)))
	requireError(t, reshare.VerifyUnanimousCertificate(newEndorsed(reshare, 2, nil)), "2 qualified dealers")
}

func TestReshareRecordWithAnOffsetProofIsRefused(t *testing.T) {
	cluster, s := newSmallSession()
	previous := s.IssueUnanimous()
	reshare := cluster.NewReshare(s, previous, 0)
	changed := reshare.IssueUnanimous()
	changed.OffsetProof = previous.OffsetProof
	requireError(t, reshare.VerifyKeyRecord(changed, cluster.Genesis.VRFKey), "offset proof is invalid")
}

func TestSignedDescriptorMustMatchTheGenesis(t *testing.T) {
	cluster := protocoltest.NewCluster(5, 5, 4)
	original := cluster.NewSession(group.Ed25519)
	for index, changeDescriptor := range []func(*protocol.Descriptor){
		func(*protocol.Descriptor) {},
		func(d *protocol.Descriptor) { d.ClusterID[0]++ },
		func(d *protocol.Descriptor) { d.Threshold++ },
		func(d *protocol.Descriptor) { d.Members = d.Members[:4] },
	} {
		signed := &protocol.SignedDescriptor{Descriptor: *original.Descriptor}
		changeDescriptor(&signed.Descriptor)
		session := protocoltest.Require(protocol.NewSession(&signed.Descriptor))
		signed.Approvals = ledgertest.SignAsReplicas(cluster.Genesis, protocol.ComputeApprovalDigest(session.Context), 1)
		err := protocol.NewCredentialVerifier(cluster.Genesis).VerifyOpening(session, signed)
		if (err == nil) != (index == 0) {
			t.Errorf("VerifyOpening returns %v for change %d", err, index)
		}
		_, err = cluster.Operators[0].Keyring.NewReceiver(session)
		if (err == nil) != (session.ClusterID == cluster.Genesis.ClusterID) {
			t.Errorf("NewReceiver returns %v for change %d", err, index)
		}
	}
	// Such a descriptor would need one replica's approval instead of protocol.ReshareQuorum.
	withoutPrevious := *original.Descriptor
	withoutPrevious.Generation = 1
	requireError(t, getError(protocol.NewSession(&withoutPrevious)), "does not match the previous committee")
	reshare := cluster.NewReshare(original, original.IssueUnanimous(), 0).Descriptor
	reshare.Previous.Members = reshare.Previous.Members[1:]
	requireError(t, getError(protocol.NewSession(reshare)), "does not match the previous committee")
}

// A complaint would reveal the secret that the member shares with an honest dealer.
func TestForgedReceiptCausesNoComplaint(t *testing.T) {
	_, s := newSmallSession()
	for name, changeRecord := range map[string]func(*protocol.KeyRecord){
		"a changed pad tag": func(*protocol.KeyRecord) {},
		"an unknown dealer": func(r *protocol.KeyRecord) { r.Headers[2].Dealer, r.Dispute.Receipts[2].Dealer = 5, 5 },
	} {
		forged, _ := s.IssueDisputed(0b0111, 0b1000)
		forged.Dispute.Receipts[2].PadTags[0] ^= 1
		changeRecord(forged)
		if found, _ := s.Receivers[3].AuditReceipts(forged, s.Signed.ExchangeProofs); len(found) > 0 {
			t.Errorf("%s causes %d complaints", name, len(found))
		}
	}
}

func TestReceiptMustNameTheDealerThatSignedIt(t *testing.T) {
	_, s := newSmallSession()
	dealing, justification := protocoltest.Require(s.ParseDealing(s.Dealings[0])), s.Justify(1, 0b1000)
	justification.Receipt.Dealer = 2
	justification.Receipt.Signature = s.SignAsDealer(1, s.ComputeReceiptDigest(&dealing.Header, &justification.Receipt))
	justification.Signature = s.SignAsDealer(1, s.ComputeJustificationDigest(&dealing.Header, justification))
	requireError(t, getError(s.VerifyJustification(dealing, justification)), "not signed by dealer 1")
	checks := []*protocol.JustificationCheck{{Dealing: dealing, Justification: justification},
		{Dealing: dealing, Justification: s.Justify(1, 0b1000)}}
	s.VerifyJustifications(checks)
	requireError(t, checks[0].Err, "not signed by dealer 1")
}

func TestRecoveryYieldsOnlyAValidShareFromTheRecordedData(t *testing.T) {
	_, s := newSmallSession()
	s.Dealings[0] = s.CorruptShares(1, 0b1000, 1)
	poisoned, _ := s.IssueDisputed(0b0111, 0b1000)
	empty := new(protocol.RecoveryData)
	requireError(t, getError(s.Receivers[3].RecoverShare(t.Context(), poisoned, empty)), "does not match the key record")
	poisoned.Dispute.RecoveryDataDigest = empty.ComputeDigest()
	requireError(t, getError(s.Receivers[3].RecoverShare(t.Context(), poisoned, empty)), protocol.ErrInvalidShare.Error())
	malformed := &protocol.RecoveryData{Groups: []protocol.RecoveryDataGroup{{Dealers: 0b10001, Recipients: 0b1000,
		Ciphertexts: make([]byte, group.ScalarSize)}}}
	poisoned.Dispute.RecoveryDataDigest = malformed.ComputeDigest()
	requireError(t, getError(s.Receivers[3].RecoverShare(t.Context(), poisoned, malformed)), "dealer")
}

func TestDraftNeedsJustificationsOfItsOwnDealings(t *testing.T) {
	cluster, s := newSmallSession()
	issued, _ := s.IssueDisputed(0b0111, 0b1000)
	draft, inputs := &protocol.KeyDraft{Dispute: issued.Dispute, Qualified: 0b0111}, new(protocol.DisputeInputs)
	for dealer := range draft.Qualified.All() {
		dealing, justification := protocoltest.Require(s.ParseDealing(s.Dealings[dealer-1])), s.Justify(dealer, 0b1000)
		inputs.Dealings[dealer-1] = dealing
		inputs.Justifications[dealer-1] = &protocol.JustificationCheck{Dealing: dealing, Justification: justification,
			Ciphertext: protocoltest.Require(s.VerifyJustification(dealing, justification))}
	}
	requireSuccess(t, getError(s.BuildKey(draft, inputs, cluster.VRFKey)))
	inputs.Justifications[0].Dealing = protocoltest.Require(s.ParseDealing(s.CorruptShares(1, 0b1000, 1)))
	requireError(t, getError(s.BuildKey(draft, inputs, cluster.VRFKey)), "dealer 1 has no valid justification")
	draft.Qualified = 0
	requireError(t, getError(s.BuildKey(draft, inputs, cluster.VRFKey)), "expected at least 3")
}

func TestAdministratorsCannotBeReplacedByUsedOrInvalidKeys(t *testing.T) {
	genesis, dana := protocoltest.NewCluster(4, 4, 3).Genesis, ledgertest.NewParty("dana")
	for expected, second := range map[string]protocol.Party{
		"has been used":    {Name: "erin", Key: genesis.Referees[0].Key},
		"authority change": {Name: "erin", Key: signature.PublicKey{1}}, // The identity, for which anyone can sign.
		"is listed twice":  {Name: "dana", Key: ledgertest.NewParty("erin").Key},
	} {
		requireError(t, getError(genesis.GetAuthority().ApplyChange(&protocol.AuthorityChange{Number: 1,
			PreviousDigest: genesis.ComputeDigest(), Administrators: []protocol.Party{dana, second}, AdministratorQuorum: 2},
			nil)), expected)
	}
}

func TestJoinRequestWithTheIdentityAsItsKeyIsRefused(t *testing.T) {
	request := protocol.JoinRequest{Name: "joiner", FailureDomain: "rack", SigningKey: signature.PublicKey{1},
		Signature: signature.Signature{1}}
	requireError(t, request.Verify(), "signing key of operator joiner")
}

func TestGenesisNeedsItsFormatFiveRefereesAndAReachableQuorum(t *testing.T) {
	for index, changeGenesis := range []func(*protocol.Genesis){
		func(*protocol.Genesis) {},
		func(g *protocol.Genesis) { g.FormatVersion++ },
		func(g *protocol.Genesis) { g.Referees = g.Referees[1:] },
		func(g *protocol.Genesis) { g.AdministratorQuorum++ },
	} {
		genesis := protocoltest.NewCluster(4, 4, 3).Genesis
		changeGenesis(genesis)
		if err := genesis.Validate(); (err == nil) != (index == 0) {
			t.Errorf("the error for change %d is %v", index, err)
		}
	}
}

func TestUnsignedDealingIsNeitherAcceptedNorAccused(t *testing.T) {
	_, s := newSmallSession()
	for _, dealing := range []*protocol.Dealing{s.CorruptShares(1, 0b0010, 1), s.Dealings[0]} {
		dealing.Header.Signature[40] ^= 1
		if parsed, evidence := s.Receivers[1].CheckDealing(dealing, s.Signed.ExchangeProofs); parsed != nil ||
			evidence != nil {
			t.Errorf("CheckDealing returns %v and %v, expected neither", parsed, evidence)
		}
	}
}

func TestComplaintAboutAMalformedDealingConvictsNobody(t *testing.T) {
	_, s := newSmallSession()
	evidence := s.NewDealingEvidence(s.SignDealing(1, s.Dealings[0].Header.Constant, []byte{1}))
	evidence.Complaint = s.Receivers[1].CreateComplaint(1, s.ComputeHeaderDigest(&evidence.Header))
	requireError(t, getError(evidence.Judge()), "must be submitted alone")
}

// Callers retry after ErrReplacedKey, and do not refuse the sender.
func TestOnlyAFormerlyValidSignatureYieldsErrReplacedKey(t *testing.T) {
	genesis, digest := protocoltest.NewCluster(4, 4, 3).Genesis, protocol.Digest{1}
	change := ledgertest.NewAdministratorChange(genesis.GetAuthority(), "dana")
	authority := protocoltest.Require(genesis.GetAuthority().ApplyChange(&change.AuthorityChange, nil))
	for _, signed := range []protocol.Digest{digest, {2}} {
		err := authority.VerifyAdministratorQuorum(digest, ledgertest.SignAsQuorum(genesis, signed))
		if err == nil || errors.Is(err, protocol.ErrReplacedKey) != (signed == digest) {
			t.Errorf("the error for a signature of %s is %v", signed, err)
		}
	}
}

func TestCredentialAdmitsOnlyItsOwnKeys(t *testing.T) {
	cluster, s := newSmallSession()
	var credentials []protocol.Credential
	for _, operator := range cluster.Operators {
		credentials = append(credentials, operator.Credential)
	}
	verifier := protocol.NewCredentialVerifier(cluster.Genesis)
	requireSuccess(t, verifier.VerifyCommittee(s.Session, credentials))
	member, other := &s.Members[0], s.Members[1]
	original := *member
	for _, change := range []func(){ // The verifier has cached the credential.
		func() { member.SigningKey = other.SigningKey },
		func() { member.Epoch++ },
		func() { member.ExchangeKey = other.ExchangeKey },
		func() { member.EncryptionKey = other.EncryptionKey },
	} {
		*member = original
		change()
		requireError(t, verifier.VerifyCommittee(s.Session, credentials), "does not match the keys of member 1")
	}
}

func TestThresholdMustExceedTwiceTheFaultLimit(t *testing.T) {
	_, s := newSmallSession()
	for _, c := range []struct{ threshold, memberCount uint8 }{{1, 1}, {5, 4}, {2, 3}} {
		descriptor := *s.Descriptor
		descriptor.Threshold, descriptor.Members = c.threshold, s.Members[:c.memberCount]
		requireError(t, getError(protocol.NewSession(&descriptor)), "is invalid for committee size")
	}
}

func TestApprovalOfAnUnknownSignerIsRefused(t *testing.T) {
	replicas := protocoltest.NewCluster(4, 4, 3).Genesis.Referees
	approvals := []protocol.Approval{{Signer: protocol.RefereeCount}}
	requireError(t, protocol.VerifyApprovals(replicas, 1, protocol.Digest{}, approvals), "is unknown")
}

func TestDerivedShareMustMatchTheCommitments(t *testing.T) {
	_, s := newSmallSession()
	changed := s.IssueUnanimous()
	changed.Ciphertexts[0] ^= 1
	requireError(t, getError(s.Receivers[0].DeriveShare(changed)), protocol.ErrInvalidShare.Error())
}

func TestTranscriptCannotRepeatADealer(t *testing.T) {
	_, s := newSmallSession()
	transcript := s.NewCertificate().Transcript
	transcript.Headers[1] = transcript.Headers[0]
	requireError(t, s.ValidateTranscript(&transcript), "not in ascending order")
}

func TestUnsignedJustificationNeedsASignedReceipt(t *testing.T) {
	_, s := newSmallSession()
	check := &protocol.JustificationCheck{Dealing: protocoltest.Require(s.ParseDealing(s.Dealings[0])),
		Justification: s.Justify(1, 0b1000)}
	check.Justification.Signature = signature.Signature{}
	s.VerifyJustifications([]*protocol.JustificationCheck{check})
	requireSuccess(t, check.Err)
	check.Justification.Receipt.Signature[40] ^= 1
	s.VerifyJustifications([]*protocol.JustificationCheck{check})
	requireError(t, check.Err, "not signed by dealer 1")
}
