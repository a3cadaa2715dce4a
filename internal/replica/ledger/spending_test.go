package ledger_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// spendingFixture refers to every Ed25519 key by the name from which protocoltest derives it.
type spendingFixture struct {
	*testing.T
	*ledgertest.Fixture
	publicKey []byte
}

func newSpendingFixture(t *testing.T, version protocol.Version) *spendingFixture {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = version
	cluster.Genesis.Tenants = []protocol.Party{newIdentityParty("identity"),
		{Name: "other", Key: protocoltest.NewKey("other").GetPublicKey()}}
	return &spendingFixture{T: t, Fixture: ledgertest.NewFixture(cluster, kvtest.NewMemory())}
}

func newIdentityParty(identity string) protocol.Party {
	return protocol.Party{Name: ledgertest.Tenant, Key: protocoltest.NewKey(identity).GetPublicKey()}
}

// deriveSigner returns nil for an empty name.
func deriveSigner(name string) crypto.Signer {
	if name == "" {
		return nil
	}
	return protocoltest.NewKey(name).GetSigner()
}

func (f *spendingFixture) createVault() {
	f.publicKey = f.IssueKey("vault", group.Secp256k1).Command.Body.(*record.Issue).Key.PublicKey
}

func (f *spendingFixture) requireRejected(body record.Body, expectedText string) {
	f.Helper()
	if err := f.SubmitCommand(state.NewCommand(ledgertest.Now, body)).Rejection; err == nil ||
		!strings.Contains(err.Error(), expectedText) {
		f.Fatalf("the rejection of a %T is %v, expected %q", body, err, expectedText)
	}
}

func (f *spendingFixture) newEnroll(identity, credential, predecessor string) *record.Enroll {
	return ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant, deriveSigner(identity), deriveSigner(credential),
		deriveSigner(predecessor))
}

// commitDelayed first submits enroll as a lying leader would.
func (f *spendingFixture) commitDelayed(enroll *record.Enroll) {
	f.Helper()
	enroll.IsDelayed = false
	f.requireRejected(enroll, "needs a delay")
	enroll.IsDelayed = true
	f.CommitBody(enroll)
}

func (f *spendingFixture) newRequest(credential crypto.Signer, lifetime time.Duration) *record.SpendingRequest {
	authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: f.publicKey,
		Expiry: uint64(ledgertest.Now.Add(lifetime).UnixMilli())}
	rand.Read(authorization.RequestID[:])
	return protocoltest.Require(f.GetView().PlanSpendingRequest(ledgertest.Tenant,
		ledgertest.SignAuthorization(f.Genesis.ClusterID, credential, authorization)))
}

func (f *spendingFixture) newRequestBy(credential string) *record.SpendingRequest {
	return f.newRequest(deriveSigner(credential), time.Minute)
}

func (f *spendingFixture) getEnrollment() *state.Enrollment {
	return protocoltest.Require(f.GetView().GetEnrollment(ledgertest.Tenant))
}

func (f *spendingFixture) newCancellation(signer string) *record.CancelEnrollment {
	id := f.getEnrollment().ID
	return &record.CancelEnrollment{ID: id, Signature: protocoltest.Require(
		protocol.NewSpendingSignature(deriveSigner(signer), id.ComputeCancellationDigest(f.Genesis.ClusterID)))}
}

func (f *spendingFixture) newAdvance(delayStart record.Timestamp, times ...record.Timestamp) *record.AdvanceEnrollment {
	advance := &record.AdvanceEnrollment{ID: f.getEnrollment().ID, DelayStart: delayStart}
	for signer, now := range times {
		digest := advance.ID.ComputeClockDigest(f.Genesis.ClusterID, delayStart, now)
		advance.Readings = append(advance.Readings, record.ClockReading{Time: now, Approval: protocol.Approval{
			Signer: uint8(signer), Signature: protocoltest.NewKey(f.Genesis.Referees[signer].Name).Sign(digest)}})
	}
	return advance
}

func (f *spendingFixture) addIdentity(name string) {
	f.CommitBody(f.SignAction(&record.AddTenantKey{Party: newIdentityParty(name)}))
}

func (f *spendingFixture) replaceIdentity(previous, next string) {
	f.addIdentity(next)
	f.CommitBody(f.SignAction(&record.RevokeTenantKey{Party: newIdentityParty(previous)}))
}

func TestSpendingRecordsNeedVersion3(t *testing.T) {
	f := newSpendingFixture(t, protocol.VersionJointCheck)
	for _, body := range []record.Body{f.newEnroll("identity", "credential", ""), f.newCancellation("identity"),
		f.newAdvance(0, 1, 2, 3), f.newRequestBy("credential"),
		&record.ConvictSigner{Evidence: protocol.SigningEvidence{Context: protocol.SigningContext{
			ClusterID: f.Genesis.ClusterID}}},
	} {
		f.requireRejected(body, "protocol version 3")
	}
}

func TestSpendingRequestNeedsAValidAuthorization(t *testing.T) {
	for _, credential := range []crypto.Signer{deriveSigner("credential"),
		protocoltest.Require(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))} {
		f := newSpendingFixture(t, protocol.Version3)
		f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant, deriveSigner("identity"), credential, nil))
		f.CommitBody(ledgertest.NewEnroll(f.GetView(), "other", deriveSigner("other"), deriveSigner("foreign"), nil))
		f.createVault()
		for _, change := range []func(*protocol.Authorization){
			func(a *protocol.Authorization) { a.Purpose = protocol.PurposeExport },
			func(a *protocol.Authorization) { a.PublicKey = a.PublicKey[1:] },
			func(a *protocol.Authorization) { a.MessageDigest[0]++ },
			func(a *protocol.Authorization) { a.Tweaks = []frost.Tweak{{}} },
			func(a *protocol.Authorization) { a.RequestID[0]++ },
			func(a *protocol.Authorization) { a.Expiry++ },
			func(a *protocol.Authorization) {
				*a = ledgertest.SignAuthorization(protocol.ClusterID{0xff}, credential, *a)
			},
		} {
			request := f.newRequest(credential, time.Minute)
			change(&request.Authorization)
			f.requireRejected(request, "is invalid")
		}
		f.requireRejected(f.newRequest(credential, -time.Millisecond), "expired")
		f.requireRejected(f.newRequest(credential, protocol.MaxAuthorizationLifetime+time.Millisecond), "more than 10m")
		f.requireRejected(f.newRequestBy("identity"), "not the current spending key")
		foreign := f.newRequestBy("foreign")
		f.requireRejected(foreign, "not the current spending key")
		foreign.Tenant = "other"
		f.requireRejected(foreign, "has no key")
		request := f.newRequest(credential, protocol.MaxAuthorizationLifetime)
		f.CommitBody(request)
		f.requireRejected(request, "was used at ledger index")
	}
}

func TestEnrollmentNeedsEverySignature(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	f.requireRejected(f.newEnroll("other", "credential", ""), "not the identity key")
	f.requireRejected(f.newEnroll("identity", "identity", ""), "cannot be a spending key")
	// ZIP 215 accepts this signature of any message by the identity element.
	smallOrder := f.newEnroll("identity", "credential", "")
	smallOrder.Credential = protocol.SpendingSignature{Key: []byte{1, 31: 0}, Value: []byte{1, 63: 0}}
	smallOrder.Identity = protocoltest.Require(protocol.NewSpendingSignature(deriveSigner("identity"),
		smallOrder.ID.ComputeEnrollmentDigest(f.Genesis.ClusterID, smallOrder.Identity.Key, smallOrder.Credential.Key, nil)))
	f.requireRejected(smallOrder, "public key 01")
	first := f.newEnroll("identity", "credential", "")
	f.CommitBody(first)
	f.createVault()
	for index := range 3 {
		enroll := f.newEnroll("identity", "successor", "credential")
		[]*protocol.SpendingSignature{&enroll.Identity, &enroll.Credential, enroll.Predecessor}[index].Value[0]++
		f.requireRejected(enroll, "is invalid")
	}
	f.requireRejected(f.newEnroll("identity", "successor", "successor"), "not the current spending key")

	f.CommitBody(f.newEnroll("identity", "successor", "credential"))
	f.CommitBody(f.newRequestBy("successor"))
	f.requireRejected(f.newRequestBy("credential"), "not the current spending key")
	f.requireRejected(first, "sequence is 1")
}

func TestOnlyThreeReplicasClocksEndTheDelay(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	f.createVault()
	f.commitDelayed(f.newEnroll("identity", "credential", ""))
	f.requireRejected(f.newEnroll("identity", "second", ""), "is pending")
	f.requireRejected(f.newAdvance(0, 500, 600), "2 clock readings")
	repeated, forged := f.newAdvance(0, 1, 1, 500), f.newAdvance(0, 1, 500, 600)
	repeated.Readings[1], forged.Readings[1].Time = repeated.Readings[0], 1
	f.requireRejected(repeated, "repeated")
	f.requireRejected(forged, "is invalid")

	start := f.newAdvance(0, 2, 500, 1) // Two replicas backdate their readings.
	f.CommitBody(start)
	f.requireRejected(f.newAdvance(1, 700, 700, 700), "the delay starts at")
	start.DelayStart = 500
	f.requireRejected(start, "is invalid")
	f.requireRejected(f.newRequestBy("credential"), "is pending")

	f.CommitBody(f.newAdvance(500, 700, 700, 700))
	f.CommitBody(f.newEnroll("identity", "successor", "credential"))
	request := f.newRequestBy("successor")
	request.DelayStart = 0
	f.requireRejected(request, "the enrollment delay starts at")
	request.DelayStart = 500
	f.CommitBody(request)
}

func TestRevokedTenantCancelsAnEnrollmentByAdministrators(t *testing.T) {
	for _, signer := range []string{"identity", "credential"} {
		f := newSpendingFixture(t, protocol.Version3)
		if signer == "credential" {
			f.CommitBody(f.newEnroll("identity", "credential", ""))
		}
		f.createVault()
		f.replaceIdentity("identity", "administrator")
		f.requireRejected(f.newEnroll("identity", "successor", ""), "not the identity key")
		f.commitDelayed(f.newEnroll("administrator", "hostile", ""))
		f.requireRejected(f.newCancellation("other"), "cannot cancel")
		cancellation, forged := f.newCancellation(signer), f.newCancellation(signer)
		forged.Signature.Value[0]++
		f.requireRejected(forged, "is invalid")
		f.CommitBody(cancellation)
		f.requireRejected(f.newAdvance(0, 1, 2, 3), "is not pending")
		f.requireRejected(f.newRequestBy("hostile"), "not the current spending key")
		f.commitDelayed(f.newEnroll("administrator", "hostile", ""))
		f.requireRejected(cancellation, "is not pending")
	}
}

func TestNewCertificateResumesTheCredentialAtOnce(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	f.replaceIdentity("identity", "next")
	f.requireRejected(f.newRequestBy("credential"), "has a new certificate")
	f.CommitBody(f.newEnroll("next", "credential", "credential"))
	f.CommitBody(f.newRequestBy("credential"))
	f.commitDelayed(f.newEnroll("next", "successor", ""))
	f.requireRejected(f.newCancellation("identity"), "cannot cancel")
}

func TestAdministratorsCannotRaceTheFirstEnrollment(t *testing.T) {
	t.Run("with a second certificate", func(t *testing.T) {
		f := newSpendingFixture(t, protocol.Version3)
		f.addIdentity("administrator")
		f.commitDelayed(f.newEnroll("administrator", "hostile", ""))
	})
	t.Run("with a copy of the certificate, after the tenant", func(t *testing.T) {
		f := newSpendingFixture(t, protocol.Version3)
		f.CommitBody(f.newEnroll("identity", "credential", ""))
		f.commitDelayed(f.newEnroll("identity", "hostile", ""))
	})
	t.Run("during the first session", func(t *testing.T) {
		f := newSpendingFixture(t, protocol.Version3)
		f.OpenSession("vault", group.Ed25519)
		f.replaceIdentity("identity", "administrator")
		f.commitDelayed(f.newEnroll("administrator", "hostile", ""))
	})
	t.Run("before the tenant has the name", func(t *testing.T) {
		f := newSpendingFixture(t, protocol.Version3)
		f.replaceIdentity("identity", "administrator")
		f.CommitBody(f.newEnroll("administrator", "hostile", ""))
		f.addIdentity("victim")
		f.createVault()
		f.requireRejected(f.newRequestBy("hostile"), "has a new certificate")
		f.commitDelayed(f.newEnroll("administrator", "hostile", "hostile"))
		f.CommitBody(f.newCancellation("victim"))
		f.CommitBody(f.SignAction(&record.RevokeTenantKey{Party: newIdentityParty("victim")}))
		f.replaceIdentity("administrator", "second-administrator")
		f.commitDelayed(f.newEnroll("second-administrator", "hostile", "hostile"))
		f.CommitBody(f.newCancellation("victim"))
		f.requireRejected(f.newRequestBy("hostile"), "has a new certificate")
	})
}

func TestRevokedTenantCannotSpend(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	queued := f.newRequestBy("credential")
	f.CommitBody(f.SignAction(&record.RevokeTenant{Name: ledgertest.Tenant}))
	f.requireRejected(queued, "is revoked")
}

func TestUnknownPurposeAndEvidenceOfAnotherClusterAreRejected(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	request := f.newRequestBy("credential")
	request.Authorization.Purpose = protocol.PurposeSignECDSA + 1
	f.requireRejected(request, "unknown purpose")
	f.requireRejected(&record.ConvictSigner{Evidence: protocol.SigningEvidence{
		Context: protocol.SigningContext{ClusterID: protocol.ClusterID{0xff}}}}, "the evidence is for cluster")
}
