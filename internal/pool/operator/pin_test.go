package operator

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

var testPin = protocol.Digest{1}

// commitPinnedReshare moves key to a committee without the operator.
func (f *fixture) commitPinnedReshare(key issuedKey, pin protocol.Digest) {
	descriptor := *f.cluster.NewReshare(key.session, key.record, 1).Descriptor
	descriptor.Pin = pin
	f.commitUnanimous(f.cluster.LoadSession(&descriptor, key.session.DeriveShares(key.record)))
}

func TestOldOutcomeInheritsTheFirstPinUnderAnyPublicKey(t *testing.T) {
	f := newFixture(t)
	key := f.issueKeys(1)[0]
	f.commitPinnedReshare(key, testPin)
	f.commitPinnedReshare(key, protocol.Digest{2})
	renamed := *key.record
	renamed.PublicKey = []byte("another public key")
	f.commitRecord(key.session, &renamed, nil)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	for _, share := range []*Share{p.readShare(renamed.PublicKey), {Entry: &sharestore.Entry{
		PublicKey: key.record.PublicKey}}} {
		if pin := protocoltest.Require(p.readPin(share)); pin != testPin {
			t.Errorf("public key %x has pin %s, expected %s", share.PublicKey, pin, testPin)
		}
	}
}

func TestExportOfAnUnpinnedShareObeysThePinsOfTheOtherGenerations(t *testing.T) {
	f := newFixture(t)
	p, entry := f.startProcess(kvtest.NewMemory()), sharestore.Entry{PublicKey: []byte("key")}
	pinned := entry
	pinned.Pin = testPin
	err := errors.New("no result")
	p.exports.authorizeExport(&Share{Entry: &entry, OtherGenerations: []*Share{{Entry: &pinned}}}, new(protocol.Grant),
		func(cause error) { err = cause })
	if err == nil {
		t.Fatal("the operator exports a pinned generation with an invalid grant")
	}
}

// A justification decrypts under any descriptor. Only the proofs of possession show that the key is that session's.
func TestOperatorDecryptsNoShareOfAKeyWithoutItsProofOfPossession(t *testing.T) {
	f := newFixture(t)
	key := f.issueWhileAbsent(true)
	key.record.Possession = f.cluster.NewSession(group.Ed25519).IssueUnanimous().Possession[:len(key.record.Possession)]
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	if entry := protocoltest.Require(p.shares.GetEntry(key.record.PublicKey)); entry.State != sharestore.StateLost {
		t.Fatalf("the entry has state %d, expected %d", entry.State, sharestore.StateLost)
	}
}
