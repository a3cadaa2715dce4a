package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// A failed write leaves the old content or the new one.
func TestFailedReplacementOfTheKeyFileRegistersNothingUntilARetrySucceeds(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		f, failureCount := newFixture(t), 0
		f.removeEpochs()
		isFailing := true
		p := f.startProcess(kvtest.NewMemory(), func(options *Options) {
			options.UpdateKeyFile = func(update func(*identity.KeyFile) error) (keys *identity.KeyFile, err error) {
				if isStored || !isFailing {
					keys, err = f.keyFile.updateKeys(update)
				}
				if isFailing {
					failureCount++
					return nil, identity.ErrKeyFileNotReplaced
				}
				return keys, err
			}
		})
		f.loop.Advance(time.Minute)
		if p.failure != nil || failureCount < 2 || f.registration.Epoch != 0 {
			t.Fatalf("after %d failed writes the failure is %v and the registered epoch %d, expected retries and neither",
				failureCount, p.failure, f.registration.Epoch)
		}
		isFailing = false
		f.loop.Advance(time.Minute)
		f.requireEpochs(1, 1)
	}
}
