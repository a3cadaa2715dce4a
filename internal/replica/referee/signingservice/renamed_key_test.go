package signingservice_test

import (
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// renameKey returns the record of key's session under another offset, and the tweak from its public key to key's.
func renameKey(key *query.Key) (*protocol.KeyRecord, frost.Tweak) {
	session, certificate := protocoltest.Require(protocol.NewSession(key.Descriptor)), key.Record.Certificate
	certificate.Transcript = protocoltest.Require(session.RemoveOffset(key.Record))
	renamed := protocoltest.Require(session.NewKeyRecord(&certificate, nil, protocoltest.NewKey("thief")))
	difference := protocoltest.Require(session.DeriveOffset(key.Record))
	difference.Subtract(difference, protocoltest.Require(session.DeriveOffset(renamed)))
	return renamed, frost.Tweak{Value: [group.ScalarSize]byte(difference.Append(nil))}
}

// signWithRenamedKey reports whether the replicas' keys obtain a signature under key through the result of renameKey.
func (f *fixture) signWithRenamedKey(key *query.Key) bool {
	renamed, tweak := renameKey(key)
	clusterID, entry := f.Genesis.ClusterID, wire.Encode(&record.Record{
		Body: &record.Issue{SessionID: key.Session.ID, Key: *renamed}})
	forged := message.CertifiedOutcomes{
		Checkpoint: record.Checkpoint{Size: 1, Root: protocol.Digest(tlog.RecordHash(entry))},
		Claims:     [][]byte{wire.Encode(&record.OutcomeClaim{Entry: entry, Descriptor: key.Descriptor})}}
	forged.Checkpoint.Approvals = ledgertest.SignAsReplicas(f.Genesis, forged.Checkpoint.ComputeDigest(clusterID),
		protocol.RefereeCount)
	f.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.CertifiedOutcomeResponse); isResponse {
			response.CertifiedOutcomes = forged
		}
	}
	defer func() { f.Intercept = func(*refereetest.Message) {} }()

	authorization := f.newRequest(protocol.PurposeSign).Authorization
	authorization.PublicKey, authorization.Tweaks = renamed.PublicKey, []frost.Tweak{tweak}
	grant := &protocol.Grant{Authorization: ledgertest.SignAuthorization(clusterID, thief, authorization)}
	assignment := &message.SigningAssignment{Request: message.NonceRequest{Request: *f.certifyGrant(grant),
		Context: protocol.SigningContext{ClusterID: clusterID, SessionID: key.Session.ID, Curve: key.Session.Curve,
			Commitments: renamed.Commitments, AuthorizationDigest: grant.Authorization.ComputeDigest(clusterID),
			Tweaks: authorization.Tweaks, Message: signedMessage}}}
	rand.Read(assignment.Request.RunID[:])
	for _, member := range key.Descriptor.Members {
		assignment.Holders = append(assignment.Holders, member.SigningKey)
	}
	f.Sent = nil
	for _, replica := range f.Genesis.Referees {
		f.SendMessage(replica.Key, f.Genesis.Coordinators[0].Key, assignment)
	}
	f.Loop.Advance(time.Second)
	results := refereetest.ListSent[*message.SigningResult](f.Cluster)
	return len(results) > 0 &&
		frost.VerifySignature(group.Secp256k1Group, key.Record.PublicKey[1:], signedMessage, results[0].Signature[:])
}

// The shares of a generation from before the pin are also shares of other public keys, which a tweak turns into the
// pinned one.
func TestOldGenerationOfAPinnedKeyDoesNotSignUnderAnotherPublicKey(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.Leader.CreateKey(f.Genesis.Tenants[0].Key, f.GetOwner("vault"),
		protocol.KeyType{Curve: group.Secp256k1}, scheduler.PriorityLive,
		func(error) {})
	f.Loop.Advance(time.Second)
	unpinned := f.GetKey(f.Leader, "vault")
	f.publicKey = unpinned.Record.PublicKey
	f.enrollCredential()
	f.Loop.Advance(time.Second)
	f.WallClockOffset = protocol.DefaultEnrollmentDelay + time.Minute
	f.Loop.Advance(time.Second)
	if !f.signWithRenamedKey(unpinned) {
		t.Fatal("the control case without a pin yields no signature")
	}
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 5*time.Second))
	f.Loop.Advance(time.Second)
	f.RequireEqual("the number of pinned keys", int(f.Leader.GetView().Counters.PinnedKeys), 1)
	if f.signWithRenamedKey(unpinned) {
		t.Fatal("the holders signed under the pinned key without the tenant's keys")
	}
}
