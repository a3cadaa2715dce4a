package erasure_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestOneInvalidConfirmationDoesNotPreventErasure(t *testing.T) {
	forger := protocoltest.NewKey("operator-1").GetPublicKey()
	c, _ := startRotatedCluster(t, func(m *refereetest.Message) {
		if signed, isSigned := m.Content.(*message.SignedConfirmation); isSigned && m.From == forger {
			signed.Signature[40] ^= 1
		} else if isSigned {
			m.Delay = 100 * time.Millisecond // The invalid signature arrives first.
		}
	})
	c.TakeBackup()
	c.WaitUntil("epoch 1 is erased", time.Minute, func() bool { return c.HasEpochs(2) })
}
