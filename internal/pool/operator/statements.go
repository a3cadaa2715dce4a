package operator

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// statementTimeout bounds the age of a statement's confirmations.
	statementTimeout = 5 * time.Second
	// statementRetryInterval separates the queries for one statement. The leader repeats a registration for every
	// heartbeat, and a query for each would keep the replicas of a large pool overloaded.
	statementRetryInterval = time.Second
	// maxStatementCount bounds the unconfirmed statements of one replica.
	maxStatementCount = 256
	// statementsPerSecond bounds the queries that one replica's statements cause, after a burst of maxStatementCount.
	// Otherwise it could fill the operator's links to the other replicas, which would then find the operator silent.
	statementsPerSecond = 50
)

// pendingStatement is one replica's message about the ledger's state, on which the operator has not acted yet.
type pendingStatement struct {
	query         *message.StatementQuery
	confirmations *validity.ConfirmationSet[delivery]
	deadline      time.Duration
	nextQueryTime time.Duration
}

// queryStatement asks all replicas to confirm statement, which received asserts. It needs no retry: the leader
// repeats received until the operator has acted on it.
func (n *Node) queryStatement(replica int, received delivery, statement message.Message) {
	if n.statementLimiters[replica] == nil {
		n.statementLimiters[replica] = rate.NewLimiter(statementsPerSecond, maxStatementCount)
	}
	if !n.statementLimiters[replica].AllowN(eventloop.ConvertLoopTime(n.loop.Now()), 1) {
		return
	}
	pending, encoded := n.listPendingStatements(replica), message.Append(nil, statement)
	position := slices.IndexFunc(pending, func(p pendingStatement) bool { return bytes.Equal(p.query.Statement, encoded) })
	if position < 0 {
		position = len(pending)
		if position == maxStatementCount {
			return
		}
		query := &message.StatementQuery{Statement: encoded}
		if _, err := io.ReadFull(n.options.Random, query.QueryID[:]); err != nil {
			n.stopOnError(fmt.Errorf("generate a query ID: %w", err))
			return
		}
		n.statements[replica] = append(pending,
			pendingStatement{query, validity.NewConfirmationSet(received), n.loop.Now() + statementTimeout, 0})
	}
	p := &n.statements[replica][position]
	if n.loop.Now() < p.nextQueryTime {
		return
	}
	p.nextQueryTime = n.loop.Now() + statementRetryInterval
	for _, party := range n.options.Genesis.Referees {
		n.options.Sender.Send(party.Key, p.query)
	}
}

func (n *Node) listPendingStatements(replica int) []pendingStatement {
	n.statements[replica] = slices.DeleteFunc(n.statements[replica], func(p pendingStatement) bool {
		return n.loop.Now() >= p.deadline
	})
	return n.statements[replica]
}

func (n *Node) handleStatementConfirmation(replica int, confirmation *message.StatementConfirmation) {
	for source := range n.statements {
		for position, pending := range n.listPendingStatements(source) {
			if pending.query.QueryID != confirmation.QueryID {
				continue
			}
			if confirmed := pending.confirmations.AddConfirmation(replica); confirmed != nil {
				n.statements[source] = slices.Delete(n.statements[source], position, position+1)
				n.handleConfirmedStatement(confirmed)
			}
			return
		}
	}
}

func (n *Node) handleConfirmedStatement(confirmed *validity.Confirmed[delivery]) {
	switch received := confirmed.GetStatement().message.(type) {
	case *message.Registration:
		n.epochs.handleRegistration(*received)
	case *message.EvidenceSettled:
		n.outbox.handleSettled(received.Culprit)
	case *message.LateHeaderSettled:
		n.host.deliverMessage(confirmed.GetStatement())
	}
}
