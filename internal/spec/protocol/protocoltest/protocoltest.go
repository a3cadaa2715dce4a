// Package protocoltest builds deterministic clusters, sessions and records in memory, for tests.
// Its functions panic on errors, which only invalid arguments cause.
package protocoltest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Curves lists the supported curves.
var Curves = []group.ID{group.Ed25519, group.Secp256k1}

// Require returns value, and panics if err is not nil.
func Require[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// NewRandom returns a deterministic random source for a label.
func NewRandom(label string) *rand.ChaCha8 {
	return rand.NewChaCha8(protocol.ComputeDigest("test-random", []byte(label)))
}

// NewKey returns the deterministic private key of a name.
func NewKey(name string) *signature.PrivateKey {
	return signature.NewPrivateKey(protocol.ComputeDigest("test-key", []byte(name)))
}

// Operator holds all keys of one operator.
type Operator struct {
	SigningKey *signature.PrivateKey
	Secret     protocol.EpochSecret
	Keyring    *protocol.Keyring
	Credential protocol.Credential
}

// Cluster is a genesis with all private keys. NewKey returns that of any party of the genesis, by its name.
type Cluster struct {
	Genesis   *protocol.Genesis
	VRFKey    *signature.PrivateKey
	Operators []*Operator // By protocol.OperatorID.
	byKey     map[signature.PublicKey]*Operator
	openIndex uint64
}

func newParties(role string, count int) (parties []protocol.Party) {
	for index := range count {
		name := fmt.Sprintf("%s-%d", role, index+1)
		parties = append(parties, protocol.Party{Name: name, Key: NewKey(name).GetPublicKey()})
	}
	return parties
}

// NewCluster returns a cluster whose operators each have epoch 1 and their own failure domain.
func NewCluster(operatorCount, committeeSize, threshold int) *Cluster {
	c := &Cluster{VRFKey: NewKey("vrf"), byKey: make(map[signature.PublicKey]*Operator)}
	c.Genesis = &protocol.Genesis{FormatVersion: protocol.GenesisFormatVersion, ClusterID: protocol.ClusterID{1},
		ProtocolVersion: protocol.LatestVersion, CommitteeSize: uint8(committeeSize), Threshold: uint8(threshold),
		Referees: newParties("referee", protocol.RefereeCount), VRFKey: c.VRFKey.GetPublicKey(),
		Coordinators:   newParties("coordinator", 2),
		Administrators: newParties("administrator", 1), AdministratorQuorum: 1, Tenants: newParties("tenant", 2)}
	administrator := NewKey(c.Genesis.Administrators[0].Name)
	for _, party := range newParties("operator", operatorCount) {
		operator := &Operator{SigningKey: NewKey(party.Name),
			Secret: protocol.EpochSecret(protocol.ComputeDigest("test-epoch", []byte(party.Name)))}
		operator.Keyring = protocol.NewKeyring(c.Genesis.ClusterID, operator.SigningKey, 1, operator.Secret)
		admission := protocol.Admission{JoinRequest: protocol.NewJoinRequest(party.Name, party.Name, operator.SigningKey)}
		admission.Approvals = []protocol.Approval{
			{Signature: administrator.Sign(admission.ComputeDigest(c.Genesis.ClusterID))}}
		operator.Credential = protocol.Credential{Admission: admission, EpochKeys: operator.Keyring.GetEpochKeys()}
		c.Genesis.Operators = append(c.Genesis.Operators, admission)
		c.Operators, c.byKey[party.Key] = append(c.Operators, operator), operator
	}
	return c
}

// GetOperator returns the keys of a committee entry.
func (c *Cluster) GetOperator(member *protocol.Member) *Operator { return c.byKey[member.SigningKey] }

// Session is a session with its participants' secrets.
type Session struct {
	*protocol.Session
	Signed    *protocol.SignedDescriptor
	Dealers   []*protocol.Dealer   // By member index - 1.
	Receivers []*protocol.Receiver // By member index - 1.
	// Dealings holds the honest dealings, by member index - 1. Tests may replace them.
	Dealings []*protocol.Dealing
	cluster  *Cluster
}

func (c *Cluster) newDescriptor(curve group.ID, firstOperator int) *protocol.Descriptor {
	c.openIndex++
	descriptor := &protocol.Descriptor{ClusterID: c.Genesis.ClusterID, Version: c.Genesis.ProtocolVersion,
		OpenIndex: c.openIndex,
		VaultHash: protocol.ComputeDigest("test-vault", fmt.Append(nil, c.openIndex)), Curve: curve,
		Threshold: c.Genesis.Threshold}
	descriptor.SessionID = protocol.DeriveSessionID(descriptor.VaultHash, 0, 0)
	for index := range int(c.Genesis.CommitteeSize) {
		id := (firstOperator + index) % len(c.Operators)
		operator := c.Operators[id]
		descriptor.Members = append(descriptor.Members, operator.Credential.EpochKeys.NewMember(protocol.OperatorID(id),
			operator.SigningKey.GetPublicKey(), descriptor.Version, curve))
	}
	return descriptor
}

// NewSession opens a session for a new vault. Its committee is the first operators.
func (c *Cluster) NewSession(curve group.ID) *Session {
	descriptor := c.newDescriptor(curve, 0)
	if descriptor.HasVRFKey() {
		descriptor.VRFKey = c.VRFKey.GetPublicKey()
	}
	return c.LoadSession(descriptor, nil)
}

// NewReshare opens a session that moves record to the consecutive operators from firstOperator.
func (c *Cluster) NewReshare(previous *Session, record *protocol.KeyRecord, firstOperator int) *Session {
	descriptor := c.newDescriptor(previous.Curve, firstOperator)
	descriptor.VaultHash, descriptor.Generation = previous.VaultHash, previous.Generation+1
	descriptor.SessionID = protocol.DeriveSessionID(descriptor.VaultHash, descriptor.Generation, 0)
	descriptor.Previous = &protocol.PreviousGeneration{RecordDigest: record.ComputeDigest(),
		Commitments: record.Commitments, Members: previous.Members}
	return c.LoadSession(descriptor, previous.DeriveShares(record))
}

// LoadSession signs a descriptor whose operators belong to the cluster, and deals. A reshare needs previousShares.
func (c *Cluster) LoadSession(descriptor *protocol.Descriptor, previousShares []group.Scalar) *Session {
	s := &Session{Session: Require(protocol.NewSession(descriptor)),
		Signed: &protocol.SignedDescriptor{Descriptor: *descriptor}, cluster: c}
	signerCount := 1
	for index := range s.GetAllIndices().All() {
		var previousShare group.Scalar
		member := c.GetOperator(s.GetMember(index))
		if s.IsReshare() {
			previousShare, signerCount = previousShares[index-1], protocol.ReshareQuorum
			s.Signed.Credentials = append(s.Signed.Credentials, wire.Encode(&member.Credential))
		}
		s.Signed.ExchangeProofs = s.Signed.ExchangeProofs.AppendProof(&c.GetOperator(s.GetDealer(index)).Credential.EpochKeys)
		dealer := Require(c.GetOperator(s.GetDealer(index)).Keyring.NewDealer(s.Session, previousShare))
		s.Dealers, s.Dealings = append(s.Dealers, dealer), append(s.Dealings, dealer.CreateDealing())
		s.Receivers = append(s.Receivers, Require(member.Keyring.NewReceiver(s.Session)))
	}
	for signer, referee := range c.Genesis.Referees[:signerCount] {
		approval := protocol.Approval{Signer: uint8(signer),
			Signature: NewKey(referee.Name).Sign(protocol.ComputeApprovalDigest(s.Context))}
		s.Signed.Approvals = append(s.Signed.Approvals, approval)
	}
	return s
}

// SignAsDealer signs any digest with a dealer's key.
func (s *Session) SignAsDealer(dealer protocol.Index, digest protocol.Digest) signature.Signature {
	return s.cluster.GetOperator(s.GetDealer(dealer)).SigningKey.Sign(digest)
}

// SignDealing returns a dealing with any content that is validly signed by dealer.
func (s *Session) SignDealing(dealer protocol.Index, constant, body []byte) *protocol.Dealing {
	header := protocol.Header{Dealer: dealer, Constant: constant, BodyDigest: protocol.ComputeBodyDigest(body)}
	header.Signature = s.SignAsDealer(dealer, s.ComputeHeaderDigest(&header))
	return &protocol.Dealing{Header: header, Body: body}
}

// CorruptShares returns dealer's current dealing with difference added to the victims' shares.
func (s *Session) CorruptShares(dealer protocol.Index, victims protocol.IndexSet, difference int) *protocol.Dealing {
	original := s.Dealings[dealer-1]
	addend := s.Group.NewScalar().SetUint64(uint64(max(difference, -difference)))
	if difference < 0 {
		addend.Negate(addend)
	}
	body := slices.Clone(original.Body)
	for victim := range victims.All() {
		field := body[len(body)-(len(s.Members)-int(victim)+1)*group.ScalarSize:][:group.ScalarSize]
		ciphertext := Require(s.Group.DecodeScalar(field))
		ciphertext.Add(ciphertext, addend).Append(field[:0])
	}
	return s.SignDealing(dealer, original.Header.Constant, body)
}

// Justify returns dealer's justification of its current dealing.
func (s *Session) Justify(dealer protocol.Index, recipients protocol.IndexSet) *protocol.Justification {
	return Require(s.Dealers[dealer-1].CreateJustification(s.Dealings[dealer-1], recipients,
		NewRandom(fmt.Sprint(s.Context, dealer))))
}

func (s *Session) combineDealings(dealers protocol.IndexSet) (*protocol.Certificate, []*protocol.ParsedDealing) {
	var parsed []*protocol.ParsedDealing
	for dealer := range dealers.All() {
		parsed = append(parsed, Require(s.ParseDealing(s.Dealings[dealer-1])))
	}
	return &protocol.Certificate{Transcript: s.CombineDealings(parsed),
		Possession: Require(s.AggregatePossession(parsed))}, parsed
}

// NewCertificate returns the unanimous certificate of the current dealings.
func (s *Session) NewCertificate() *protocol.Certificate {
	certificate, _ := s.combineDealings(s.GetAllIndices())
	for index, digest := range s.ListEndorsementDigests(&certificate.Transcript) {
		key := s.cluster.GetOperator(&s.Members[index]).SigningKey
		certificate.Endorsements = append(certificate.Endorsements, key.Sign(digest))
	}
	return certificate
}

// IssueUnanimous returns the record of a unanimous session.
func (s *Session) IssueUnanimous() *protocol.KeyRecord {
	return Require(s.NewKeyRecord(s.NewCertificate(), nil, s.cluster.VRFKey))
}

// IssueDisputed returns the record of a dispute in which the qualified dealers justify for the absent members.
func (s *Session) IssueDisputed(qualified, absent protocol.IndexSet) (*protocol.KeyRecord, *protocol.RecoveryData) {
	return s.IssueWithPads(qualified, absent, 0)
}

// IssueWithPads is IssueDisputed in which padDealers use signed pads.
func (s *Session) IssueWithPads(
	qualified, absent, padDealers protocol.IndexSet,
) (*protocol.KeyRecord, *protocol.RecoveryData) {
	certificate, parsed := s.combineDealings(qualified)
	dispute := new(protocol.DisputeRecord)
	var digests protocol.HeaderDigests
	var justified []*protocol.JustificationCheck
	for _, dealing := range parsed {
		dealer := dealing.Header.Dealer
		digests[dealer-1] = s.ComputeHeaderDigest(&dealing.Header)
		justify := s.Justify
		if padDealers.Contains(dealer) {
			justify = s.JustifyWithPads
		}
		check := &protocol.JustificationCheck{Dealing: dealing, Justification: justify(dealer, absent)}
		dispute.Receipts, justified = append(dispute.Receipts, check.Justification.Receipt), append(justified, check)
	}
	s.VerifyJustifications(justified)
	for _, check := range justified {
		Require(check, check.Err)
	}
	for member := range (s.GetAllIndices() &^ absent).All() {
		dispute.Acknowledgements = append(dispute.Acknowledgements, s.Receivers[member-1].CreateAcknowledgement(qualified,
			&digests, nil))
	}
	recoveryData := s.NewRecoveryData(justified)
	if recoveryData != nil {
		dispute.RecoveryDataDigest = recoveryData.ComputeDigest()
	}
	record := Require(s.NewKeyRecord(certificate, dispute, s.cluster.VRFKey))
	record.PadDifferences = s.SumPadDifferences(qualified, justified)
	return record, recoveryData
}

// DeriveShares returns every member's ordinary share, by member index - 1.
func (s *Session) DeriveShares(record *protocol.KeyRecord) []group.Scalar {
	var shares []group.Scalar
	for _, receiver := range s.Receivers {
		shares = append(shares, Require(receiver.DeriveShare(record)))
	}
	return shares
}

// ChangeCredential returns the encoding of the credential after change.
func ChangeCredential(
	encoded protocol.EncodedCredential, change func(*protocol.Credential),
) protocol.EncodedCredential {
	credential := new(protocol.Credential)
	Require(credential, wire.Decode(encoded, credential))
	change(credential)
	return wire.Encode(credential)
}
