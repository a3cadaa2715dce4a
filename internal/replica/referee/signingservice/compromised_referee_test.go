package signingservice_test

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// These tests hold the keys of all replicas, and speak for every coordinator.

var thief = protocoltest.NewKey("thief").GetSigner()

func (f *fixture) getOpening() *protocol.PinOpening {
	view, owner := f.Leader.GetView(), f.GetOwner("vault")
	return &protocol.PinOpening{Salt: view.DerivePinSalt(owner),
		Chain: *protocoltest.Require(view.GetEnrollment(owner.Tenant)).Chain}
}

// listForgedOpenings returns what the referee can attach to a request by thief.
func (f *fixture) listForgedOpenings() []*protocol.PinOpening {
	own, linked := f.getOpening(), f.getOpening()
	own.Chain.Root.SpendingKey, own.Chain.Root.RecoveryKey = ledgertest.EncodeKey(thief), ledgertest.EncodeKey(thief)
	own.Chain.Latest = nil
	linked.Chain = ledgertest.ExtendChain(f.Genesis.ClusterID, linked.Chain, thief, thief)
	return []*protocol.PinOpening{nil, f.getOpening(), own, linked}
}

func (f *fixture) newGrant(
	purpose protocol.Purpose, signer crypto.Signer, opening *protocol.PinOpening,
) *protocol.Grant {
	return &protocol.Grant{Opening: opening,
		Authorization: ledgertest.SignAuthorization(f.Genesis.ClusterID, signer, f.newRequest(purpose).Authorization)}
}

// certifyGrant returns the record of grant as the last entry of a forged log. Its index and time follow every recovery,
// so that a holder judges the grant itself.
func (f *fixture) certifyGrant(grant *protocol.Grant) *record.CertifiedEntry {
	const index = 1 << 20
	entry := wire.Encode(&record.Record{Time: record.NewTimestamp(f.ReadWallClock()),
		Body: &record.SpendingRequest{Tenant: f.Genesis.Tenants[0].Name, Authorization: grant.Authorization,
			Opening: grant.Opening, Approvals: grant.Approvals}})
	var prefixRoot tlog.Hash
	checkpoint := record.Checkpoint{Size: index + 1,
		Root: protocol.Digest(tlog.NodeHash(prefixRoot, tlog.RecordHash(entry)))}
	checkpoint.Approvals = ledgertest.SignAsReplicas(f.Genesis, checkpoint.ComputeDigest(f.Genesis.ClusterID),
		protocol.RefereeCount)
	return &record.CertifiedEntry{Checkpoint: checkpoint, Index: index, Entry: entry,
		Proof: record.NewProof([]tlog.Hash{prefixRoot})}
}

// signOutsideLedger reports whether any holder of key answers a request by signer that no ledger holds. They must
// then produce a valid signature.
func (f *fixture) signOutsideLedger(key *query.Key, signer crypto.Signer, opening *protocol.PinOpening) bool {
	f.Helper()
	return f.submitOutsideLedger(key, f.newGrant(protocol.PurposeSign, signer, opening))
}

func (f *fixture) newAssignment(key *query.Key, grant *protocol.Grant, content []byte) *message.SigningAssignment {
	clusterID := f.Genesis.ClusterID
	assignment := &message.SigningAssignment{Request: message.NonceRequest{Request: *f.certifyGrant(grant),
		Context: protocol.SigningContext{ClusterID: clusterID, SessionID: key.Session.ID, Curve: key.Session.Curve,
			Commitments: key.Record.Commitments, AuthorizationDigest: grant.Authorization.ComputeDigest(clusterID),
			Message: content}}}
	rand.Read(assignment.Request.RunID[:])
	for _, member := range key.Descriptor.Members {
		assignment.Holders = append(assignment.Holders, member.SigningKey)
	}
	return assignment
}

// sendOutsideLedger leaves the messages that a request with grant has caused in f.Sent.
func (f *fixture) sendOutsideLedger(key *query.Key, grant *protocol.Grant) {
	assignment := f.newAssignment(key, grant, signedMessage)
	f.Sent = nil
	for _, replica := range f.Genesis.Referees { // A coordinator accepts only the leader's copy.
		for _, coordinator := range f.Genesis.Coordinators {
			f.SendMessage(replica.Key, coordinator.Key, assignment)
		}
	}
	f.Loop.Advance(time.Second)
}

// submitOutsideLedger is signOutsideLedger for a grant.
func (f *fixture) submitOutsideLedger(key *query.Key, grant *protocol.Grant) bool {
	f.Helper()
	f.sendOutsideLedger(key, grant)
	if len(refereetest.ListSent[*message.NonceResponse](f.Cluster)) == 0 {
		return false
	}
	results := refereetest.ListSent[*message.SigningResult](f.Cluster)
	if len(results) == 0 || !ed25519.Verify(f.publicKey, signedMessage, results[0].Signature[:]) {
		f.Fatal("a holder sent a nonce, and no valid signature followed")
	}
	return true
}

func (f *fixture) requireOnlyTenantSigns(key *query.Key) {
	f.Helper()
	for index, opening := range f.listForgedOpenings() {
		if f.signOutsideLedger(key, thief, opening) {
			f.Fatalf("the holders signed without the tenant's key, with opening %d", index)
		}
	}
	if !f.signOutsideLedger(key, credential, f.getOpening()) {
		f.Fatal("the control case with the tenant's key yields no signature")
	}
}

func TestFiveReplicaKeysObtainNoSignatureOfAPinnedKey(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.requireOnlyTenantSigns(f.GetKey(f.Leader, "vault"))
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 5*time.Second))
	f.Loop.Advance(time.Second)
	f.requireOnlyTenantSigns(f.GetKey(f.Leader, "vault"))
}

func TestFiveReplicaKeysObtainNoExportOfAPinnedKey(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	forged := new(message.ExportResponse)
	f.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.ExportResponse); isResponse {
			response.IsEnrolled, response.Request = forged.IsEnrolled, forged.Request
		}
	}
	f.requireExport(f.publicKey, "the ledger has no authorization")
	grants := []*protocol.Grant{f.newGrant(protocol.PurposeExport, credential, f.getOpening()),
		f.newGrant(protocol.PurposeSign, credential, f.getOpening())}
	for _, opening := range f.listForgedOpenings() {
		grants = append(grants, f.newGrant(protocol.PurposeExport, thief, opening))
	}
	expectedTexts := []string{"not the recovery key", "has purpose 1", "holds no credential chain",
		"not the recovery key", "the key's pin", "not the recovery key"}
	for index, grant := range grants {
		forged.IsEnrolled, forged.Request = true, f.certifyGrant(grant)
		f.requireExport(f.publicKey, expectedTexts[index])
		f.requireGrantedExport(f.publicKey, grant, expectedTexts[index])
	}
}

func TestGrantExportsAPinnedKeyThatTheLedgerLacks(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.enrollCredential()
	backup, opening := f.TakeBackup(), f.getOpening()
	f.createVault()
	f.Loop.Advance(time.Second)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.requireExport(f.publicKey, "authorize-export")
	grant := f.newGrant(protocol.PurposeExport, f.getRecoveryKey(), opening)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
	f.requireGrantedExport(f.publicKey, grant, "")
	f.WallClockOffset = time.Minute
	f.requireGrantedExport(f.publicKey, grant, "expired")
}

// countReshareDealings asks the holders to deal into a reshare with pin that no ledger holds.
func (f *fixture) countReshareDealings(pin protocol.Digest) int {
	view, key := f.Leader.GetView(), f.GetKey(f.Leader, "vault")
	descriptor := *key.Descriptor
	descriptor.Generation, descriptor.OpenIndex, descriptor.Pin = descriptor.Generation+1, view.Size, pin
	descriptor.Previous = &protocol.PreviousGeneration{RecordDigest: key.Record.ComputeDigest(),
		Commitments: key.Record.Commitments, Members: descriptor.Members}
	rand.Read(descriptor.SessionID[:])
	signed := &protocol.SignedDescriptor{Descriptor: descriptor,
		Credentials: protocol.EncodeCredentials(protocoltest.Require(view.ListCredentials(key.Session.Members))),
		Approvals: ledgertest.SignAsReplicas(f.Genesis, protocol.ComputeApprovalDigest(descriptor.ComputeContext()),
			protocol.RefereeCount)}
	f.Sent = nil
	for _, member := range descriptor.Members {
		f.SendMessage(f.Leader.GetIdentityKey(), member.SigningKey, &message.DealRequest{Signed: signed})
	}
	f.Loop.Advance(time.Second)
	return len(refereetest.ListSent[*message.DealResponse](f.Cluster))
}

func TestHoldersDealOnlyIntoAReshareThatKeepsThePin(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.RequireEqual("the dealing count without a pin", f.countReshareDealings(protocol.Digest{}), 0)
	f.RequireEqual("the dealing count with another pin", f.countReshareDealings(protocol.Digest{1}), 0)
	f.RequireEqual("the dealing count with the key's pin",
		f.countReshareDealings(f.GetKey(f.Leader, "vault").Descriptor.Pin), int(f.Genesis.CommitteeSize))
}

// startLateEnrollment returns a cluster whose tenant started its chain after its vault.
func startLateEnrollment(t *testing.T) *fixture {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	f.enrollAndEndDelay()
	return f
}

func (f *fixture) enrollAndEndDelay() {
	f.enrollCredential()
	f.Loop.Advance(time.Second)
	f.WallClockOffset = protocol.DefaultEnrollmentDelay + time.Minute
	f.Loop.Advance(time.Second)
	f.requireSignature(time.Second)
}

// This is the limit that docs/security.md states: without a pin, a holder has no source but the referee.
func TestThreeReplicasSignWithAnUnpinnedKeyUntilItsHoldersDealAPinnedReshare(t *testing.T) {
	f := startLateEnrollment(t)
	unpinned, opening := f.GetKey(f.Leader, "vault"), f.getOpening()
	if !f.signOutsideLedger(unpinned, thief, nil) {
		t.Fatal("the holders of an unpinned key refuse a certified request")
	}
	pin := protocol.ComputePin(protocol.SchemeSchnorr, opening.Salt,
		opening.Chain.Root.ComputeDigest(f.Genesis.ClusterID))
	f.RequireEqual("the dealing count", f.countReshareDealings(pin), int(f.Genesis.CommitteeSize))
	f.requireOnlyTenantSigns(unpinned) // No outcome of that reshare has arrived.
	f.RequireEqual("the dealing count without a pin", f.countReshareDealings(protocol.Digest{}), 0)
}

func TestOldOutcomeDoesNotUnpinAKey(t *testing.T) {
	f := startLateEnrollment(t)
	unpinned, holder := f.GetKey(f.Leader, "vault"), f.Genesis.Operators[0].SigningKey
	f.ExportShares(f.publicKey)
	stale := *refereetest.ListSent[*message.CertifiedOutcomeResponse](f.Cluster)[0]
	f.Intercept = func(m *refereetest.Message) { // This holder learns of the pin only from the outcome.
		m.IsDropped = m.To == holder &&
			(refereetest.HasType[*message.DealRequest](m) || refereetest.HasType[*message.DisputeUpdate](m))
	}
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 30*time.Second))
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the number of pinned keys", int(f.Leader.GetView().Counters.PinnedKeys), 1)
	f.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.CertifiedOutcomeResponse); isResponse {
			stale.QueryID = response.QueryID
			*response = stale
		}
	}
	f.requireOnlyTenantSigns(unpinned)
}

func TestOneAuthorizationCausesABoundedNumberOfLookups(t *testing.T) {
	const requestCount, maxQueryCount = 200, 16
	f := startEnrolledCluster(t, refereetest.Options{})
	f.requireSignature(time.Second)
	request := *refereetest.ListSent[*message.NonceRequest](f.Cluster)[0]
	request.Context.SessionID[0]++
	f.Sent = nil
	for runIndex := range requestCount {
		request.RunID = message.RunID{byte(runIndex)}
		f.SendMessage(f.Genesis.Coordinators[0].Key, f.Genesis.Operators[0].SigningKey, &request)
	}
	f.Loop.Advance(time.Second)
	if count := len(refereetest.ListSent[*message.CertifiedOutcomeQuery](f.Cluster)); count > maxQueryCount {
		t.Errorf("%d copies of one request caused %d queries for the key record, expected at most %d", requestCount, count,
			maxQueryCount)
	}
}
