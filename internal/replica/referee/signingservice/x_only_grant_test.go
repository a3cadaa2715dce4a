package signingservice_test

import (
	"bytes"
	"crypto"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestXOnlyGrantExportsAPinnedKeyOnlyWithItsRecoveryKey(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.enrollCredential()
	f.Leader.CreateKey(f.Genesis.Tenants[0].Key, f.GetOwner("vault"),
		protocol.KeyType{Curve: group.Secp256k1}, scheduler.PriorityLive,
		func(error) {})
	f.Loop.Advance(time.Second)
	f.publicKey = f.GetKey(f.Leader, "vault").Record.PublicKey
	requireExport := func(grantedKey []byte, signer crypto.Signer, opening *protocol.PinOpening, expectedText string) {
		t.Helper()
		authorization := f.newRequest(protocol.PurposeExport).Authorization
		authorization.PublicKey = grantedKey
		f.requireGrantedExport(f.publicKey, &protocol.Grant{Opening: opening,
			Authorization: ledgertest.SignAuthorization(f.Genesis.ClusterID, signer, authorization)}, expectedText)
	}
	xOnlyKey, otherKey := f.publicKey[1:], bytes.Clone(f.publicKey[1:])
	otherKey[31] ^= 1
	requireExport(xOnlyKey, f.getRecoveryKey(), f.getOpening(), "")
	requireExport(otherKey, f.getRecoveryKey(), f.getOpening(), "the authorization is for key")
	negatedKey := append([]byte{f.publicKey[0] ^ 1}, xOnlyKey...)
	requireExport(negatedKey, f.getRecoveryKey(), f.getOpening(), "the authorization is for key")
	requireExport(xOnlyKey, credential, f.getOpening(), "not the recovery key")
	expectedTexts := []string{"holds no credential chain", "not the recovery key", "the key's pin", "not the recovery key"}
	for index, opening := range f.listForgedOpenings() {
		requireExport(xOnlyKey, thief, opening, expectedTexts[index])
	}
}
