package verification_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestBusyVerifierRefusesOnlyTheInvalidCertificatesOfABatch(t *testing.T) {
	const keyCount, invalidInterval = 16, 4
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SaturateProcessors()
	isInvalid := make(map[protocol.Digest]bool)
	c.Intercept = func(m *refereetest.Message) {
		if submission, isCertificate := m.Content.(*message.CertificateSubmission); isCertificate {
			isCorrupted := len(isInvalid)%invalidInterval == invalidInterval-1
			if isCorrupted {
				submission.Certificate.Endorsements[0][40]++
			}
			isInvalid[submission.NewDraft().ComputeDigest()] = isCorrupted
		}
	}
	c.CreateKeys(c.Leader, keyCount)
	for _, response := range refereetest.ListSent[*message.KeyVerification](c) {
		if isRefused := response.Signature == (signature.Signature{}); isRefused != isInvalid[response.DraftDigest] {
			t.Errorf("the refusal of session %s is %t, expected %t", response.SessionID, isRefused, !isRefused)
		}
	}
	c.RequireEqual("DisputedSessions", int(c.Leader.GetView().Counters.DisputedSessions), keyCount/invalidInterval)
	requireValidKeys(c, keyCount)
}
