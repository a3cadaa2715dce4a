package signingservice_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// schemeFixture adds an ECDSA vault.
type schemeFixture struct {
	*fixture
	ecdsaKey []byte
}

func startClusterWithBothSchemes(t *testing.T) *schemeFixture {
	f, call := startEnrolledCluster(t, refereetest.Options{}), new(refereetest.Call)
	f.Leader.CreateKey(f.Genesis.Tenants[0].Key, f.GetOwner("ecdsa"),
		protocol.KeyType{Curve: group.Secp256k1, Scheme: protocol.SchemeECDSA}, scheduler.PriorityLive,
		func(err error) { call.IsFinished, call.Err, call.GenerationCount = true, err, 1 })
	f.RequireSuccess(f.WaitForCall(call, time.Second))
	f.Loop.Advance(time.Second)
	return &schemeFixture{f, f.GetKey(f.Leader, "ecdsa").Record.PublicKey}
}

// startChildSignature fails the test if the call returns an invalid signature.
func (f *schemeFixture) startChildSignature() *refereetest.Call { return f.prepareChildSignature()() }

// prepareChildSignature returns a function that submits the same request with each call.
func (f *schemeFixture) prepareChildSignature() func() *refereetest.Call {
	digest, tweak := [32]byte{1}, frost.Tweak{Value: [32]byte{31: 7}}
	body := f.newRequest(protocol.PurposeSignECDSA)
	body.Authorization.PublicKey = f.ecdsaKey
	body.Authorization.MessageDigest = protocol.ComputeMessageDigest(protocol.Digest{}, digest[:], tweak)
	body.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, credential, body.Authorization)
	return func() *refereetest.Call {
		call := &refereetest.Call{GenerationCount: 1}
		f.Leader.SignMessage(&signingservice.SignRequest{TenantKey: f.Genesis.Tenants[0].Key, Record: body,
			Message: digest[:], HiddenTweaks: []frost.Tweak{tweak}, Done: func(signed signingservice.Signature, err error) {
				if call.IsFinished, call.Err = true, err; err == nil {
					f.RequireSuccess(dkls.VerifySignature(protocoltest.Require(dkls.TweakPublicKey(f.ecdsaKey, tweak.Value)),
						digest, dkls.Signature{Value: [64]byte(signed.Value), RecoveryID: signed.RecoveryID}))
				}
			}})
		return call
	}
}

func TestCoordinatorWithAWrongRecoveryIDIsReplaced(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	f.Intercept = func(m *refereetest.Message) {
		if result, isResult := m.Content.(*message.SigningResult); isResult {
			result.RecoveryID, f.Intercept = 1-result.RecoveryID, nil
		}
	}
	f.RequireSuccess(f.WaitForCall(f.startChildSignature(), 4*time.Second))
	f.RequireEqual("the result count", len(refereetest.ListSent[*message.SigningResult](f.Cluster)), 2)
}

// The first coordinator keeps the holders waiting for setups that it does not relay.
func TestStalledSetupsDelayAnECDSASignatureOnlyUntilTheSecondCoordinator(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	for _, holder := range f.Operators {
		protocoltest.Require(holder.RotateEpoch())
	}
	var first signature.PublicKey
	f.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.SigningAssignment:
			first = cmp.Or(first, sent.Coordinator)
		case *message.SetupExchange:
			m.IsDropped = m.From == first || len(refereetest.ListSent[*message.SigningAssignment](f.Cluster)) < 2
		}
	}
	f.RequireSuccess(f.WaitForCall(f.startChildSignature(), 4*time.Second))
	f.RequireEqual("the assignment count", len(refereetest.ListSent[*message.SigningAssignment](f.Cluster)), 2)
}

func TestStalledECDSASignaturesDelayNeitherCreatesNorSchnorrSignatures(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	assignedIndices := make(map[uint64]bool)
	f.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.SigningAssignment); isAssignment && len(assignment.Committee) > 0 {
			m.IsDropped, assignedIndices[assignment.Request.Request.Index] = true, true
		}
	}
	first := f.startChildSignature()
	for range 300 {
		f.startChildSignature()
	}
	for _, vaultID := range []string{"first", "second", "third", "fourth", "fifth", "sixth"} {
		f.Loop.Advance(2 * time.Second)
		f.requireSignature(150 * time.Millisecond)
		f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, vaultID), 150*time.Millisecond))
	}
	if limit := 12 * len(f.Genesis.Coordinators); len(assignedIndices) == 0 || len(assignedIndices) > limit {
		t.Errorf("%d ECDSA requests have a coordinator, expected 1 to %d", len(assignedIndices), limit)
	}
	f.RequireRefusal(f.WaitForCall(first, 25*time.Second), refusal.InProgress)
}

// The replicas cannot make holders use a key under the other scheme, even with the tenant's authorization.
func TestHoldersRefuseAGrantOfTheOtherScheme(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	view := f.Leader.GetView()
	for vaultID, scheme := range map[string]protocol.Scheme{"vault": protocol.SchemeSchnorr,
		"ecdsa": protocol.SchemeECDSA} {
		pin := f.GetKey(f.Leader, vaultID).Descriptor.Pin
		opening := &protocol.PinOpening{Salt: view.DerivePinSalt(f.GetOwner(vaultID)),
			Chain: *protocoltest.Require(view.GetEnrollment(f.Genesis.Tenants[0].Name)).Chain}
		policy := signing.Policy{Authority: f.Genesis}
		for _, purpose := range []protocol.Purpose{protocol.PurposeSign, protocol.PurposeSignECDSA, protocol.PurposeExport} {
			grant := &protocol.Grant{Authorization: protocol.Authorization{Purpose: purpose}, Opening: opening}
			isAllowed := purpose == protocol.PurposeExport || purpose == scheme.GetSigningPurpose()
			if err := policy.VerifyPin(grant, pin); (err == nil) != isAllowed {
				t.Errorf("purpose %d with a key of scheme %s has error %v", purpose, scheme, err)
			}
			if err := policy.VerifyPin(grant, protocol.Digest{}); (err == nil) == (purpose == protocol.PurposeSignECDSA) {
				t.Errorf("purpose %d with an unpinned key has error %v", purpose, err)
			}
		}
	}
}
