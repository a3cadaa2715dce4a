package client

import (
	"crypto"
	"errors"
	"io"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// recordingRecoveryKey notes whether it has signed.
type recordingRecoveryKey struct {
	crypto.Signer
	hasSigned bool
}

func (k *recordingRecoveryKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.hasSigned = true
	return k.Signer.Sign(random, message, options)
}

// replaceUnderName lets the replicas report a chain with the tenant's recovery key under tenant.
func (f *forgeryFixture) replaceUnderName(t *testing.T, tenant string) (hasSigned bool, err error) {
	f.reportOwnChain().Tenant = tenant
	recoveryKey := &recordingRecoveryKey{Signer: ownRecoveryKey}
	_, err = f.client.ReplaceSpendingKey(t.Context(), protocoltest.NewKey("next").GetSigner().Public(), recoveryKey)
	return recoveryKey.hasSigned, err
}

func TestHostThatKnowsItsTenantSignsNoLinkUnderAnotherName(t *testing.T) {
	f := newForgeryFixture(t)
	f.client.pin.tenant.name.Store(new(ledgertest.Tenant))
	if hasSigned, err := f.replaceUnderName(t, "other"); hasSigned || !errors.Is(err, ErrVerification) {
		t.Errorf("hasSigned is %t and the error %v, expected false and ErrVerification", hasSigned, err)
	}
	if hasSigned, err := f.replaceUnderName(t, ledgertest.Tenant); !hasSigned {
		t.Errorf("the recovery key has not signed under the tenant's own name: %v", err)
	}
}

func TestKnownIssueCleanHostSignsALinkUnderAnotherTenantName(t *testing.T) {
	f := newForgeryFixture(t)
	f.client.pin.tenant.name.Store(nil) // The administrators have added the certificate after the genesis.
	knownissue.Bug{Name: "false-chain-under-another-name"}.ExpectFailure(t, func() error {
		if hasSigned, _ := f.replaceUnderName(t, "other"); hasSigned {
			return errors.New("the recovery key has signed a link of another tenant's chain")
		}
		return nil
	})
}
