package protocoltest

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// RecipientLog stands for the disks on which dealers keep their justifications' recipients. The zero value is empty.
type RecipientLog struct {
	recipients map[[2][32]byte]protocol.IndexSet
}

// ReserveRecipients has the contract of that method of member.Host, for one dealer.
func (l *RecipientLog) ReserveRecipients(
	dealer signature.PublicKey, session *protocol.Session, recipients protocol.IndexSet,
) protocol.IndexSet {
	key := [2][32]byte{dealer, session.Context}
	if earlier := l.recipients[key]; (earlier | recipients).Count() > session.GetFaultLimit() {
		return earlier
	}
	if l.recipients == nil {
		l.recipients = make(map[[2][32]byte]protocol.IndexSet)
	}
	l.recipients[key] |= recipients
	return recipients
}
