package client

import (
	"crypto"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestEnrollmentDoesNotReplaceALostChainImplicitly(t *testing.T) {
	const refused, submitted = "--abandon-lost-chain", "a replica confirmed the change"
	for index, c := range []struct {
		spendingKey, recoveryKey crypto.Signer
		wasActive, isAbandoned   bool
		expected                 string
	}{
		{foreignKey, ownRecoveryKey, true, false, refused},
		{ownSpendingKey, foreignKey, true, false, refused},
		{ownSpendingKey, ownRecoveryKey, true, false, submitted},
		{foreignKey, ownRecoveryKey, true, true, submitted},
		{foreignKey, ownRecoveryKey, false, false, submitted},
	} {
		f := newForgeryFixture(t)
		reported := f.reportOwnChain()
		lost := protocoltest.Require(convertChain(reported))
		lost.IsPending, lost.WasActive = true, c.wasActive
		requireErrorText(t, f.client.chains.saveChain(lost), "")
		reported.ActiveKey, reported.FirstSpendingKey, reported.RecoveryKey = "", "", ""
		for _, link := range f.client.replicas.links {
			service := chainService{&f.scriptedService, reported}
			link.Service, link.hedgedService = service, service
		}
		_, err := f.client.EnrollCredentials(t.Context(), Enrollment{SpendingKey: NewPrivateKey(c.spendingKey),
			RecoveryKey: c.recoveryKey.Public(), AbandonLostChain: c.isAbandoned})
		if err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("case %d returned error %v, expected %q", index, err, c.expected)
		}
	}
}

func setChainPending(status *SpendingKeyStatus) {
	status.PendingKey, status.PendingRecoveryKey = status.GetActiveKey(), status.GetRecoveryKey()
	status.ActiveKey, status.FirstSpendingKey, status.RecoveryKey = "", "", ""
}

func TestRepeatedEnrollmentKeepsTheCheckOfALostChain(t *testing.T) {
	f := newForgeryFixture(t)
	status := f.reportOwnChain()
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	setChainPending(status)
	requireErrorText(t, f.client.acceptRestoredChain(t.Context()), "")
	for range 2 {
		requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
		requireErrorText(t, getError(f.client.EnrollCredentials(t.Context(),
			Enrollment{SpendingKey: NewPrivateKey(foreignKey), RecoveryKey: ownRecoveryKey.Public()})), "--abandon-lost-chain")
	}
}
