package linkattestation

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// minPageRequestInterval limits the rate of each operator's message.LinkPageRequest.
const minPageRequestInterval = time.Second

// pageRecipient is the state of an operator that has requested link pages.
type pageRecipient struct {
	nextRequestTime time.Duration
	// nextAuthorIndex rotates through the registry, so that repeated requests reach every operator.
	nextAuthorIndex int
	// isAwaited holds the operators with an unanswered query. No other page is relayed.
	isAwaited map[signature.PublicKey]bool
}

type pageRelay struct {
	*machine.Scope
	machine.Reader[Ledger]
	recipients map[signature.PublicKey]*pageRecipient
}

// StartPageRelay starts the machine that relays the pool's link pages to a joining operator. Every replica runs it.
func StartPageRelay(scope *machine.Scope) {
	r := &pageRelay{Scope: scope, Reader: machine.NewReader(scope, func(view *ledger.View) Ledger { return view }),
		recipients: make(map[signature.PublicKey]*pageRecipient)}
	machine.HandleMessage(scope, machine.RoleOperator, r.sendQueries)
	machine.HandleMessage(scope, machine.RoleOperator, r.relayPage)
}

// sendQueries queries at most as many operators as a committee has members.
func (r *pageRelay) sendQueries(from machine.Peer, request *message.LinkPageRequest) {
	recipient, remainingCount := r.recipients[from.Key], int(r.Genesis.CommitteeSize)
	if recipient == nil {
		recipient = &pageRecipient{nextAuthorIndex: int(from.Operator.ID) * remainingCount,
			isAwaited: make(map[signature.PublicKey]bool)}
		r.recipients[from.Key] = recipient
	}
	if r.Now() < recipient.nextRequestTime || from.Operator.IsRemoved() {
		return
	}
	recipient.nextRequestTime = r.Now() + minPageRequestInterval
	query := &message.LinkPageQuery{Recipient: from.Operator.Admission, Cursor: request.Cursor}
	operators := r.GetView().GetRegistry().Operators
	for range operators {
		author := operators[recipient.nextAuthorIndex%len(operators)]
		recipient.nextAuthorIndex++
		hasLinks := author.GetCurrentEpoch() != nil || int(author.ID) < len(r.Genesis.Operators)
		if !hasLinks || author.IsRemoved() || author.SigningKey == from.Key || !r.IsConnected(author.SigningKey) {
			continue
		}
		recipient.isAwaited[author.SigningKey] = true
		r.Send(author.SigningKey, query)
		if remainingCount--; remainingCount == 0 {
			return
		}
	}
}

func (r *pageRelay) relayPage(from machine.Peer, page *message.LinkPage) {
	if recipient := r.recipients[page.Recipient]; recipient != nil && recipient.isAwaited[from.Key] {
		delete(recipient.isAwaited, from.Key)
		r.Send(page.Recipient, &message.RelayedLinkPage{Author: from.Operator.Admission, Page: *page})
	}
}
