package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// vouchesForLedger reports whether the receiver of m relies on the sender's ledger without a proof. The package's test
// classifies every other type.
func vouchesForLedger(m message.Message) bool {
	switch m.(type) {
	case *message.StatementConfirmation, *message.EvidenceSettled, *message.LinkReceipt, *message.ClockReport,
		*message.ClosingReport:
		return true
	}
	return false
}

// Send implements message.Sender. A message that vouches for the ledger waits until all of it is certified, and is
// dropped if that times out: its cause repeats.
func (c *Scope) Send(to signature.PublicKey, m message.Message) {
	if vouchesForLedger(m) {
		c.SendWhenCertified(c.router.getView().Size, to, m)
	} else {
		c.Emit(Send{to, m})
	}
}

// HasReadLease reports whether no disaster recovery can have replaced the local ledger.
func (c *Scope) HasReadLease() bool { return c.Now() < c.GetWitnessCondition().LeaseExpiry }

// SendWhenCertified sends m once size entries are certified. It drops m if that times out, or without a read lease.
func (c *Scope) SendWhenCertified(size uint64, to signature.PublicKey, m message.Message) {
	c.RequestCertification(size, record.CertificationQuorum, func(_ *ledger.CertifiedLog, err error) {
		if err == nil && c.HasReadLease() {
			c.Emit(Send{to, m})
		}
	})
}
