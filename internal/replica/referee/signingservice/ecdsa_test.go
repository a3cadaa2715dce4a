package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls/dklstest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestOperatorsEvidenceAtOneFollowerEjectsOnlyACheater(t *testing.T) {
	for round, expected := range map[dkls.Round]protocol.Offense{dkls.RoundExtend: protocol.OffenseInvalidExtension,
		dkls.RoundMultiply: protocol.OffenseInvalidProduct, dkls.RoundSign: protocol.OffenseInvalidECDSAPartialSignature} {
		t.Run(expected.String(), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			culprit := protocoltest.NewKey(c.Genesis.Operators[0].Name)
			evidence, framing := dklstest.BuildEvidence(c.Genesis.ClusterID, culprit, round)
			foreign, _ := dklstest.BuildEvidence(protocol.ClusterID{0xff}, culprit, round)
			for position, submitted := range []dkls.Evidence{framing, foreign, evidence} {
				c.SendMessage(c.Genesis.Operators[1].SigningKey, c.Followers[0].GetIdentityKey(),
					&message.ECDSAEvidenceSubmission{Evidence: protocol.ECDSAEvidence{Evidence: submitted}})
				c.Loop.Advance(time.Second)
				c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), position/2)
			}
			if verdict := c.Leader.GetView().Registry.Verdicts[0]; verdict.Operator != 0 || verdict.Offense != expected {
				t.Errorf("the verdict is %+v, expected %s of operator 0", verdict, expected)
			}
		})
	}
}

// requireECDSASignature returns the number of Setup rounds that the holders have been asked for.
func (f *schemeFixture) requireECDSASignature() (setupCount int) {
	f.Helper()
	intercept := f.Intercept
	f.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.ECDSARequest); isRequest && request.Step.Round == dkls.RoundSetup {
			setupCount++
		}
		if intercept != nil {
			intercept(m)
		}
	}
	f.RequireSuccess(f.WaitForCall(f.startChildSignature(), time.Second))
	f.Intercept = intercept
	return setupCount
}

func TestHoldersCreateSetupsInAdvanceAndEraseThemAtARotation(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	f.Loop.Advance(2 * time.Second)
	f.RequireEqual("the Setup rounds of the first signature", f.requireECDSASignature(), 0)

	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SetupExchange](m) }
	for _, holder := range f.Operators[:2] {
		protocoltest.Require(holder.RotateEpoch())
	}
	f.Loop.Advance(100 * time.Millisecond)
	f.RequireEqual("the Setup rounds after a rotation", f.requireECDSASignature(), int(f.Genesis.Threshold))
}

// A restarted holder has only its share. The first replica that it asks denies the key.
func TestRestartedHoldersFindTheirCommitteeDespiteAReplica(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	f.Loop.Advance(time.Minute) // The outcome is synced and audited, so no stream repeats it.
	for id := range f.Operators {
		f.RestartOperator(protocol.OperatorID(id))
	}
	f.Loop.Advance(2 * time.Second)
	isDenied := make(map[string]bool)
	f.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.CertifiedOutcomeResponse); isResponse && !isDenied[m.To.String()] {
			isDenied[m.To.String()], response.Claims = true, nil
		}
	}
	f.requireECDSASignature()
	f.RequireEqual("the number of denials", len(isDenied), len(f.Operators))
}

// The coordinator lists the ejected holder, and leaves out an honest one.
func TestHoldersRefuseAnAttemptWithAnEjectedOperator(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	culprit, omitted := protocoltest.NewKey(f.Genesis.Operators[0].Name), f.Genesis.Operators[1].SigningKey
	evidence, _ := dklstest.BuildEvidence(f.Genesis.ClusterID, culprit, dkls.RoundSign)
	f.SendMessage(omitted, f.Leader.GetIdentityKey(),
		&message.ECDSAEvidenceSubmission{Evidence: protocol.ECDSAEvidence{Evidence: evidence}})
	f.Loop.Advance(5 * time.Second)
	f.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.SigningAssignment:
			sent.Holders = sent.Committee
		case *message.ECDSAJoinResponse:
			m.IsDropped = m.From == omitted
		case *message.ECDSAAnswer:
			if m.From != culprit.GetPublicKey() {
				t.Error("an honest holder answered")
			}
		}
	}
	f.startChildSignature()
	f.Loop.Advance(time.Second)
	f.RequireEqual("the request count", len(refereetest.ListSent[*message.ECDSARequest](f.Cluster)),
		int(f.Genesis.Threshold))
}

func TestPoolWithoutAnECDSAKeyExchangesNoSetups(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.requireSignature(time.Second)
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the exchange count", len(refereetest.ListSent[*message.SetupExchange](f.Cluster)), 0)
}
