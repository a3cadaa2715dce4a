package operator

import (
	"errors"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func (f *fixture) requireEpochs(registered uint32, stored ...uint32) {
	f.Helper()
	if f.registration.Epoch != registered || !slices.Equal(f.keyFile.listEpochs(), stored) {
		f.Fatalf("epoch %d is registered and %v are stored, expected %d and %v", f.registration.Epoch, f.keyFile.listEpochs(),
			registered, stored)
	}
}

func TestCopiesWithOneKeyFileAgreeOnEpochs(t *testing.T) {
	f := newFixture(t)
	f.removeEpochs()
	f.onRegistration = func(registration *message.EpochRegistration) {
		if !newEpochSet(f.cluster.Genesis.ClusterID, f.keyFile.readKeys(), nil).hasEpoch(registration.Keys.Epoch,
			[32]byte(registration.Keys.Keys[0])) {
			t.Fatal("an epoch is registered before its secret is in the key file")
		}
	}
	first, second := f.startProcess(kvtest.NewMemory()), f.startProcess(kvtest.NewMemory())
	if first.CheckReadiness() == nil {
		t.Fatal("the operator is ready before it has registered")
	}
	f.loop.Advance(time.Second)
	f.requireEpochs(1, 1)
	protocoltest.Require(first.RotateEpoch())
	f.loop.Advance(time.Hour)
	f.requireEpochs(2, 1, 2)
	if err := errors.Join(first.CheckReadiness(), second.CheckReadiness()); err != nil {
		t.Fatal(err)
	}
}

func TestCopiesWithSeparateKeyFilesBackOff(t *testing.T) {
	f := newFixture(t)
	f.removeEpochs()
	separate := *f.keyFile
	f.startProcess(kvtest.NewMemory())
	f.startProcess(kvtest.NewMemory(), func(options *Options) { options.UpdateKeyFile = separate.updateKeys })
	f.loop.Advance(time.Hour)
	if f.registration.Epoch < 2 || f.registration.Epoch > 16 {
		t.Fatalf("%d epochs were registered in an hour, expected 2 to 16", f.registration.Epoch)
	}
}

func TestUnwritableKeyFileStopsBeforeRegistration(t *testing.T) {
	f := newFixture(t)
	f.removeEpochs()
	f.keyFile.err = fs.ErrPermission
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.requireEpochs(0)
	if !errors.Is(p.failure, fs.ErrPermission) {
		t.Fatalf("failure is %v", p.failure)
	}
}

func TestRestartRegistersSameUnregisteredEpoch(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.isSilent[f.leader] = true
	protocoltest.Require(p.RotateEpoch())
	f.loop.Advance(time.Second)
	f.requireEpochs(1, 1, 2)
	f.isSilent[f.leader] = false
	f.startProcess(p.crashProcess(0))
	f.loop.Advance(time.Second)
	f.requireEpochs(2, 1, 2)
}

func TestScheduledRotationSurvivesRestarts(t *testing.T) {
	f := newFixture(t)
	for range 5 {
		p := f.startProcess(kvtest.NewMemory(), func(options *Options) { options.RotationInterval = 10 * time.Minute })
		f.loop.Advance(5 * time.Minute)
		p.crashProcess(0)
	}
	f.requireEpochs(3, 1, 2, 3)
}

func TestSecretFromAFastClockDoesNotPostponeTheScheduledRotation(t *testing.T) {
	f := newFixture(t)
	protocoltest.Require(f.keyFile.updateKeys(func(keys *identity.KeyFile) error {
		keys.Epochs[0].CreatedAt = int64(8 * time.Hour / time.Second)
		return nil
	}))
	f.startProcess(kvtest.NewMemory(), func(options *Options) { options.RotationInterval = 10 * time.Minute })
	f.loop.Advance(5 * time.Minute)
	f.requireEpochs(2, 1, 2)
}

func TestSecretIsErasedOnlyAfterRetirement(t *testing.T) {
	f := newFixture(t)
	issued := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	protocoltest.Require(p.RotateEpoch())
	f.loop.Advance(time.Second)
	oldDisk := p.database.Clone()

	p.erasure.erasableEpoch = 1     // The tests of referee/erasure cover its certification.
	f.registration.RetiredEpoch = 1 // Wrong, because a current key names the epoch.
	f.loop.Advance(time.Minute)
	f.requireEpochs(2, 1, 2)
	f.registration.RetiredEpoch = 0
	f.loop.Advance(time.Second)
	f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 1))
	f.loop.Advance(time.Minute)
	f.requireEpochs(2, 1, 2)
	f.registration.RetiredEpoch = 1
	f.loop.Advance(time.Second)
	f.requireEpochs(2, 2)

	// Neither a copy of the old disk nor the ledger yields the superseded share.
	f.outcomes = f.outcomes[:1]
	p = f.startProcess(oldDisk)
	if share, err := p.exportShare(issued); p.readShare(issued.record.PublicKey) != nil ||
		!errors.Is(err, errMissingEpoch) {
		t.Fatalf("export after the erasure returned %v, error %v", share, err)
	}
}

func TestOlderKeyFileRegistersNewEpochAndRecoversLater(t *testing.T) {
	for name, olderEpochs := range map[string][]identity.EpochSecret{"absent": nil,
		"different": {{Epoch: 1, Secret: identity.Secret{9}}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			keys, complete := f.issueKeys(3), f.keyFile.readKeys()
			protocoltest.Require(f.keyFile.updateKeys(func(keys *identity.KeyFile) error {
				keys.Epochs = olderEpochs
				return nil
			}))
			p := f.startProcess(kvtest.NewMemory())
			f.loop.Advance(time.Second)
			if status := p.GetStatus(); !status.Ready || status.CurrentEpoch != 2 || status.LostShareCount != 3 ||
				len(status.Warnings) == 0 {
				t.Fatalf("status is %+v", status)
			}

			protocoltest.Require(f.keyFile.updateKeys(func(keys *identity.KeyFile) error {
				keys.Epochs = append(complete.Epochs, keys.Epochs[len(olderEpochs):]...)
				return nil
			}))
			p = f.startProcess(p.crashProcess(p.database.CountUnsynced()))
			f.loop.Advance(time.Second)
			p.requireShares(keys...)
			f.requireEpochs(2, 1, 2)
			if status := p.GetStatus(); status.LostShareCount > 0 ||
				!slices.Equal(status.Warnings, []string{"the secret of epoch 1 is kept until the referee has reshared its keys"}) {
				t.Fatalf("status after the restore is %+v", status)
			}
		})
	}
}
