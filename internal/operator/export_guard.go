package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

// exportQuorum is the number of replicas whose unsigned statements the guard believes. One of them is honest.
const exportQuorum = 2

// enrollmentMarkerKey is present in the database once some tenant is known to have a spending credential.
var enrollmentMarkerKey = []byte{'S'}

// exportGuard keeps the shares of an enrolled tenant's keys in the daemon, unless the tenant authorizes their export.
// An operator does not know the tenant of a key, so it asks the referee as soon as any tenant has enrolled.
type exportGuard struct {
	node *Node
	// notifiedBy holds the replicas that sent an EnrollmentNotice.
	notifiedBy protocol.IndexSet
	hasMarker  bool
	queries    map[[8]byte]*exportQuery
}

type exportQuery struct {
	message.ExportQuery
	done                 func(error)
	deadline             time.Duration
	timer                eventloop.Timer
	allowedBy, refusedBy protocol.IndexSet
}

func loadExportGuard(n *Node) (*exportGuard, error) {
	_, err := n.options.Database.Get(enrollmentMarkerKey)
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return nil, fmt.Errorf("read the enrollment marker: %w", err)
	}
	return &exportGuard{node: n, hasMarker: err == nil, queries: make(map[[8]byte]*exportQuery)}, nil
}

func (g *exportGuard) handleNotice(replica int) {
	if g.notifiedBy.Add(protocol.Index(replica + 1)); g.hasMarker || g.notifiedBy.Count() < exportQuorum {
		return
	}
	g.hasMarker = true
	batch := g.node.options.Database.NewBatch()
	batch.Set(enrollmentMarkerKey, []byte{1})
	if err := batch.Commit(kv.NoSync); err != nil {
		g.node.stopOnError(fmt.Errorf("write the enrollment marker: %w", err))
		return
	}
	g.node.syncer.scheduleSync()
}

// ExportAuthorizedShare is ExportShare for a share that leaves the daemon. It logs each export and each refusal.
func (n *Node) ExportAuthorizedShare(publicKey []byte, callback ShareCallback) {
	logger := n.logger.With("public_key", fmt.Sprintf("%x", publicKey))
	// The lookup comes first, because the connection that supplies the share can also bring the first EnrollmentNotice.
	n.ExportShare(publicKey, func(share *Share, err error) {
		if err != nil {
			callback(nil, err)
			return
		}
		n.exports.authorizeExport(publicKey, func(err error) {
			if err != nil {
				logger.Warn("refused to export a share", "error", err)
				callback(nil, err)
				return
			}
			logger.Warn("exported a share", "generation", share.Generation)
			callback(share, nil)
		})
	})
}

func (g *exportGuard) authorizeExport(publicKey []byte, done func(error)) {
	n := g.node
	if !g.hasMarker && g.notifiedBy == 0 {
		done(nil)
		return
	}
	query := &exportQuery{done: done, deadline: n.loop.Now() + fetchTimeout}
	if _, err := io.ReadFull(n.options.Random, query.QueryID[:]); err != nil {
		done(fmt.Errorf("generate a query ID: %w", err))
		return
	}
	query.PublicKey, g.queries[query.QueryID] = publicKey, query
	g.sendQuery(query)
}

func (g *exportGuard) sendQuery(query *exportQuery) {
	n := g.node
	if n.loop.Now() >= query.deadline {
		g.finishQuery(query, fmt.Errorf("%w: a tenant has enrolled a spending key, so an export needs the referee, "+
			"which does not answer", control.ErrUnavailable))
		return
	}
	for index, replica := range n.options.Genesis.Referees {
		if !(query.allowedBy | query.refusedBy).Contains(protocol.Index(index + 1)) {
			n.options.Sender.Send(replica.Key, &query.ExportQuery)
		}
	}
	query.timer = n.loop.Schedule(queryRetryInterval, func() { g.sendQuery(query) })
}

func (g *exportGuard) finishQuery(query *exportQuery, err error) {
	query.timer.Stop()
	delete(g.queries, query.QueryID)
	query.done(err)
}

func (g *exportGuard) handleResponse(replica int, response *message.ExportResponse) {
	query := g.queries[response.QueryID]
	if query == nil {
		return
	}
	if !response.IsEnrolled {
		if query.allowedBy.Add(protocol.Index(replica + 1)); query.allowedBy.Count() >= exportQuorum {
			g.finishQuery(query, nil)
		}
		return
	}
	if err := g.verifyRequest(query.PublicKey, response.Request); err == nil {
		g.finishQuery(query, nil)
	} else if query.refusedBy.Add(protocol.Index(replica + 1)); query.refusedBy.Count() >= exportQuorum {
		g.finishQuery(query, fmt.Errorf("the tenant of key %x has a spending key, and must first run "+
			"`keyforge spending-key authorize-export`: %w", query.PublicKey, err))
	}
}

func (g *exportGuard) verifyRequest(publicKey []byte, request *record.CertifiedEntry) error {
	if request == nil {
		return errors.New("the ledger has no authorization")
	}
	policy := g.node.newSpendingPolicy()
	authorization, err := policy.VerifyRequest(request, protocol.PurposeExport)
	if err == nil && !bytes.Equal(authorization.PublicKey, publicKey) {
		return fmt.Errorf("the authorization is for key %x", authorization.PublicKey)
	}
	return err
}
