package protocol_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// runOnCurves runs test on a new 5-of-7 session of each curve.
func runOnCurves(t *testing.T, test func(*testing.T, *protocoltest.Cluster, *protocoltest.Session)) {
	t.Helper()
	for _, curve := range protocoltest.Curves {
		t.Run(curve.String(), func(t *testing.T) {
			t.Parallel()
			cluster := protocoltest.NewCluster(10, 7, 5)
			test(t, cluster, cluster.NewSession(curve))
		})
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// interpolatesToKey reports whether the first count shares yield publicKey.
func interpolatesToKey(g group.Group, shares []group.Scalar, count int, publicKey []byte) bool {
	secret := vss.Interpolate(g, protocol.NewIndexRange(count).ListIndices(), shares[:count])
	return bytes.Equal(g.NewPoint().MultiplyBase(secret).AppendPublic(nil), publicKey)
}

func TestProductionSizeRecords(t *testing.T) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		unanimous := s.IssueUnanimous()
		disputed, recoveryData := s.IssueDisputed(s.GetAllIndices()>>10, s.GetAllIndices()>>21<<21)
		for _, record := range []*protocol.KeyRecord{unanimous, disputed} {
			requireSuccess(t, s.VerifyKeyRecord(record, cluster.Genesis.VRFKey))
			shares := s.DeriveShares(record)
			if !interpolatesToKey(s.Group, shares, 21, record.PublicKey) || interpolatesToKey(s.Group, shares, 20,
				record.PublicKey) {
				t.Errorf("%v: the threshold is not exactly 21", curve)
			}
		}
		unanimousSize, disputedSize := len(wire.Encode(unanimous)), len(wire.Encode(disputed))+len(wire.Encode(recoveryData))
		t.Logf("%v: %d bytes unanimous, %d bytes disputed", curve, unanimousSize, disputedSize)
		if unanimousSize > 9000 || disputedSize > 17000 {
			t.Errorf("%v: records have %d and %d bytes, expected at most 9000 and 17000", curve, unanimousSize, disputedSize)
		}
	}
}

// From version 6, only the verifying replicas sign the sums of the dealings, as after a dispute.
func TestEveryByteOfAUnanimousRecordIsVerified(t *testing.T) {
	for _, version := range []protocol.Version{5, protocol.LatestVersion} {
		runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
			cluster.Genesis.ProtocolVersion = version
			s = cluster.NewSession(s.Curve)
			issued, vrfKey := s.IssueUnanimous(), cluster.Genesis.VRFKey
			encoded, signedDigest := wire.Encode(issued), protocol.ComputeVerificationDigest(s.Context, vrfKey, issued)
			for index := range encoded {
				changed := slices.Clone(encoded)
				changed[index] ^= 1 << (index % 8)
				var record protocol.KeyRecord
				if wire.Decode(changed, &record) != nil || s.VerifyKeyRecord(&record, vrfKey) != nil {
					continue
				}
				hasOtherSums := !bytes.Equal(record.Commitments, issued.Commitments) ||
					!bytes.Equal(record.Ciphertexts, issued.Ciphertexts)
				if version == 5 || !hasOtherSums ||
					protocol.ComputeVerificationDigest(s.Context, vrfKey, &record) == signedDigest {
					t.Fatalf("accepted a record of version %d with byte %d changed", version, index)
				}
			}
		})
	}
}

func TestUnanimousCertificateNeedsEveryMember(t *testing.T) {
	runOnCurves(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		certificate := s.NewCertificate()
		certificate.Endorsements = certificate.Endorsements[:6]
		requireError(t, s.VerifyUnanimousCertificate(certificate), "6 endorsements")
	})
}

func TestDisputedRecordMustServeEveryMember(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		record, _ := s.IssueDisputed(0b0011111, 0b1100000)
		requireSuccess(t, s.VerifyKeyRecord(record, cluster.Genesis.VRFKey))
		record.Dispute.Receipts = record.Dispute.Receipts[1:]
		requireError(t, s.VerifyKeyRecord(record, cluster.Genesis.VRFKey), "members [6 7] neither acknowledged dealer 1")
	})
}

func TestDealingIsDeterministicAndBoundToItsContext(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		operator := cluster.Operators[0]
		restarted := protocol.NewKeyring(cluster.Genesis.ClusterID, operator.SigningKey, 1, operator.Secret)
		repeated := protocoltest.Require(restarted.NewDealer(s.Session, nil)).CreateDealing()
		if !bytes.Equal(wire.Encode(repeated), wire.Encode(s.Dealings[0])) {
			t.Error("a restarted dealer produced another dealing")
		}
		requireError(t, cluster.NewSession(s.Curve).AuthenticateDealing(repeated), "invalid signature")
		_, err := protocol.NewKeyring(cluster.Genesis.ClusterID, operator.SigningKey, 1,
			protocol.EpochSecret{1}).NewDealer(s.Session, nil)
		requireError(t, err, "does not name this operator's keys")
	})
}

// requireRecovery poisons member 7 from two qualified dealers, and checks that it recovers its share and convicts both.
func requireRecovery(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
	t.Helper()
	s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b1000000, 5), s.CorruptShares(2, 0b1000000, 9)
	record, recoveryData := s.IssueDisputed(0b0011111, 0b1100000)
	requireSuccess(t, s.VerifyKeyRecord(record, cluster.Genesis.VRFKey))
	victim := s.Receivers[6]
	if _, err := victim.DeriveShare(record); !errors.Is(err, protocol.ErrShareNeedsRecoveryData) {
		t.Fatalf("DeriveShare returned %v, expected ErrShareNeedsRecoveryData", err)
	}
	share, err := victim.RecoverShare(t.Context(), record, recoveryData)
	requireSuccess(t, err)
	if !protocoltest.Require(s.DecodeCommitments(&record.Transcript)).VerifyShare(s.Group, 7, share) {
		t.Error("the recovered share is invalid")
	}
	found, isComplete := victim.AuditReceipts(record, s.Signed.ExchangeProofs)
	others, _ := s.Receivers[5].AuditReceipts(record, s.Signed.ExchangeProofs)
	if len(found) != 2 || !isComplete || len(others) != 0 {
		t.Fatalf("the victim found %d offenses, expected 2, and none for member 6", len(found))
	}
	for index, evidence := range found {
		requireVerdict(t, evidence, protocol.OffenseInvalidShare, s.GetDealer(protocol.Index(index+1)))
	}
}

func TestPoisonedAbsentMemberRecoversItsShare(t *testing.T) { runOnCurves(t, requireRecovery) }

func TestPoisonedAbsentMemberRecoversItsReshare(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		requireRecovery(t, cluster, cluster.NewReshare(s, s.IssueUnanimous(), 3))
	})
}

func TestCancelingPoisonIsStillConvicted(t *testing.T) {
	runOnCurves(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b1000000, 5), s.CorruptShares(2, 0b1000000, -5)
		record, _ := s.IssueDisputed(0b0011111, 0b1000000)
		_, err := s.Receivers[6].DeriveShare(record)
		if found, _ := s.Receivers[6].AuditReceipts(record, s.Signed.ExchangeProofs); err != nil || len(found) != 2 {
			t.Fatalf("DeriveShare returned %v and the audit %d offenses, expected a share and 2", err, len(found))
		}
	})
}

func TestReshareKeepsThePublicKeyAndChangesTheShares(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		first := s.IssueUnanimous()
		reshare := cluster.NewReshare(s, first, 3)
		second := reshare.IssueUnanimous()
		requireSuccess(t, reshare.VerifyKeyRecord(second, cluster.Genesis.VRFKey))
		shares := reshare.DeriveShares(second)
		if !bytes.Equal(first.PublicKey, second.PublicKey) || !interpolatesToKey(s.Group, shares, 5, first.PublicKey) {
			t.Fatal("the reshare changed the key")
		}
		shares[0] = s.DeriveShares(first)[0]
		if interpolatesToKey(s.Group, shares, 5, first.PublicKey) {
			t.Error("old and new shares combine")
		}
	})
}

func TestReshareNeedsThreeReplicasAndAdmittedMembers(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		reshare := cluster.NewReshare(s, s.IssueUnanimous(), 3)
		verify := func(change func(*protocol.SignedDescriptor)) error {
			var signed protocol.SignedDescriptor
			requireSuccess(t, wire.Decode(wire.Encode(reshare.Signed), &signed))
			change(&signed)
			return protocol.NewCredentialVerifier(cluster.Genesis).VerifyDescriptor(reshare.Session, &signed)
		}
		requireSuccess(t, verify(func(*protocol.SignedDescriptor) {}))
		requireError(t, verify(func(d *protocol.SignedDescriptor) { d.Approvals = d.Approvals[:1] }), "expected at least 3")
		requireError(t, verify(func(d *protocol.SignedDescriptor) { d.Approvals[1] = d.Approvals[0] }), "repeated")
		requireError(t, verify(func(d *protocol.SignedDescriptor) {
			d.Credentials[2] = protocoltest.ChangeCredential(d.Credentials[2],
				func(c *protocol.Credential) { c.Admission.Approvals = nil })
		}), "administrator quorum")
		requireError(t, verify(func(d *protocol.SignedDescriptor) { d.Credentials[2] = d.Credentials[1] }), "does not match")
	})
}

func TestEpochKeysCannotBeCopied(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	keys, owner := cluster.Operators[0].Keyring.GetEpochKeys(), cluster.Operators[0].SigningKey.GetPublicKey()
	requireSuccess(t, keys.Verify(cluster.Genesis.ClusterID, owner))
	requireError(t, keys.Verify(protocol.ClusterID{2}, owner), "invalid signature")
	otherSigner := cluster.Operators[1].SigningKey
	clusterID, thiefKey := cluster.Genesis.ClusterID, otherSigner.GetPublicKey()
	keys.Signature = otherSigner.Sign(protocol.ComputeDigest("epoch", clusterID[:], thiefKey[:], []byte{1},
		keys.Keys[0], keys.Proofs[0], keys.Keys[1], keys.Proofs[1], keys.Keys[2], keys.Proofs[2]))
	requireError(t, keys.Verify(clusterID, thiefKey), "invalid proof of possession")
}

func TestSecretsPrintRedacted(t *testing.T) {
	operator := protocoltest.NewCluster(4, 4, 3).Operators[0]
	if printed := fmt.Sprintf("%v %x %#v", operator.Secret, operator.Secret,
		operator.Keyring); printed != "[redacted] [redacted] keyring of epoch 1" {
		t.Fatalf("secrets print as %q", printed)
	}
}

// A stale hint would cost every member a square root.
func TestRecordHasTheHintsOfItsCommitments(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		record := s.IssueUnanimous()
		points := protocoltest.Require(group.DecodePoints(s.Group, record.Commitments))
		if _, expected := group.AppendHintedPoints(nil, points); !slices.Equal(record.Hints, expected) {
			t.Errorf("%v: the record has the hints %x, expected %x", curve, record.Hints, expected)
		}
	}
}
