package signingservice_test

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

var (
	credential    = protocoltest.NewKey("credential").GetSigner()
	signedMessage = []byte("message")
)

// fixture is a cluster whose first tenant has one Ed25519 vault.
type fixture struct {
	*refereetest.Cluster
	publicKey []byte
}

func startEnrolledCluster(t *testing.T, options refereetest.Options) *fixture {
	f := &fixture{Cluster: refereetest.StartCluster(t, options)}
	f.enrollCredential()
	f.createVault()
	return f
}

func (f *fixture) submitRecord(body record.Body) {
	isFinished := false
	f.Leader.SubmitTenantRecord(body, func(_ uint64, err error) {
		f.RequireSuccess(err)
		isFinished = true
	})
	f.WaitUntil("the record is committed", time.Second, func() bool { return isFinished })
}

func (f *fixture) enrollCredential() {
	tenant := f.Genesis.Tenants[0].Name
	f.submitRecord(ledgertest.NewEnroll(f.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(), credential,
		nil))
}

func (f *fixture) createVault() {
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "vault"), 5*time.Second))
	f.publicKey = f.GetKey(f.Leader, "vault").Record.PublicKey
}

func (f *fixture) getRecoveryKey() crypto.Signer {
	return ledgertest.GetRecoveryKey(f.Genesis.Tenants[0].Name)
}

func (f *fixture) newRequest(purpose protocol.Purpose) *record.SpendingRequest {
	authorization := protocol.Authorization{Purpose: purpose, PublicKey: f.publicKey,
		MessageDigest: protocol.ComputeMessageDigest(protocol.Digest{}, signedMessage),
		Expiry:        uint64(f.ReadWallClock().Add(time.Minute).UnixMilli())}
	rand.Read(authorization.RequestID[:])
	signer, enrollment := credential, protocoltest.Require(f.Leader.GetView().GetEnrollment(f.Genesis.Tenants[0].Name))
	if purpose == protocol.PurposeExport && enrollment.Chain != nil {
		signer = f.getRecoveryKey()
	}
	return protocoltest.Require(f.Leader.GetView().PlanSpendingRequest(f.Genesis.Tenants[0].Name,
		ledgertest.SignAuthorization(f.Genesis.ClusterID, signer, authorization)))
}

// startSignature fails the test if the call returns a signature that crypto/ed25519 refuses.
func (f *fixture) startSignature(body *record.SpendingRequest) *refereetest.Call {
	return f.startSignatureAs(f.Genesis.Tenants[0].Key, body)
}

func (f *fixture) startSignatureAs(tenantKey signature.PublicKey, body *record.SpendingRequest) *refereetest.Call {
	call, publicKey := &refereetest.Call{GenerationCount: 1}, f.publicKey
	done := func(signed signingservice.Signature, err error) {
		if call.IsFinished || err == nil && !ed25519.Verify(publicKey, signedMessage, signed.Value) {
			f.Error("the call finished twice, or with an invalid signature")
		}
		call.IsFinished, call.Err = true, err
	}
	call.Cancel = f.Leader.SignMessage(&signingservice.SignRequest{TenantKey: tenantKey, Record: body,
		Message: signedMessage, Done: done})
	return call
}

func (f *fixture) requireSignature(timeout time.Duration) {
	f.Helper()
	f.RequireSuccess(f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), timeout))
}
