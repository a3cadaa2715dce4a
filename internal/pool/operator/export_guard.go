package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// exportQuorum is the number of replicas whose unsigned statements the guard believes. One of them is honest.
const exportQuorum = 2

// enrollmentMarkerKey is present in the database once some tenant is known to have a spending credential.
var enrollmentMarkerKey = []byte{'S'}

// exportGuard keeps the shares of an enrolled tenant's keys in the daemon, unless the tenant authorizes their export.
// An operator does not know the tenant of an unpinned key, so it asks the referee as soon as any tenant has enrolled.
type exportGuard struct {
	node *Node
	// notifiedBy holds the replicas that sent an EnrollmentNotice.
	notifiedBy protocol.IndexSet
	hasMarker  bool
	queries    map[[8]byte]*exportQuery
}

type exportQuery struct {
	message.ExportQuery
	// pins holds those of the shares to export. It is empty for an unpinned key.
	pins                 []protocol.Digest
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
	g.notifiedBy.Add(protocol.Index(replica + 1))
	if g.hasMarker || g.notifiedBy.Count() < exportQuorum {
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
// grant replaces the referee for a pinned key. It may be nil.
func (n *Node) ExportAuthorizedShare(publicKey []byte, grant *protocol.Grant, callback ShareCallback) {
	logger := n.logger.With("public_key", fmt.Sprintf("%x", publicKey))
	// The lookup comes first, because the connection that supplies the share can also bring the first EnrollmentNotice.
	n.ExportShare(publicKey, func(share *Share, err error) {
		if err != nil {
			callback(nil, err)
			return
		}
		n.exports.authorizeExport(share, grant, func(err error) {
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

func (g *exportGuard) listPins(share *Share) (pins []protocol.Digest, err error) {
	for _, generation := range append([]*Share{share}, share.OtherGenerations...) {
		pin, err := g.node.readPin(generation)
		if err != nil {
			return nil, err
		}
		if pin != (protocol.Digest{}) {
			pins = append(pins, pin)
		}
	}
	return pins, nil
}

func (g *exportGuard) authorizeExport(share *Share, grant *protocol.Grant, done func(error)) {
	n := g.node
	pins, err := g.listPins(share)
	if err != nil || len(pins) == 0 && !g.hasMarker && g.notifiedBy == 0 {
		done(err)
		return
	}
	query := &exportQuery{pins: pins, done: done, deadline: n.loop.Now() + fetchTimeout}
	query.PublicKey = share.PublicKey
	if policy := n.newSpendingPolicy(); len(pins) > 0 && grant != nil {
		done(cmp.Or(policy.VerifyGrant(grant, protocol.PurposeExport), query.checkGrant(&policy, grant)))
		return
	}
	if _, err := io.ReadFull(n.options.Random, query.QueryID[:]); err != nil {
		done(fmt.Errorf("generate a query ID: %w", err))
		return
	}
	g.queries[query.QueryID] = query
	g.sendQuery(query)
}

func (g *exportGuard) sendQuery(query *exportQuery) {
	n := g.node
	if n.loop.Now() >= query.deadline {
		g.finishQuery(query, fmt.Errorf("%w: a tenant has enrolled a spending key, so an export needs the referee, "+
			"which does not answer; a pinned key also exports with --grant", control.ErrUnavailable))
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
	if !response.IsEnrolled && len(query.pins) == 0 {
		query.allowedBy.Add(protocol.Index(replica + 1))
		if query.allowedBy.Count() >= exportQuorum {
			g.finishQuery(query, nil)
		}
		return
	}
	err := g.verifyRequest(query, response.Request)
	if err == nil {
		g.finishQuery(query, nil)
		return
	}
	query.refusedBy.Add(protocol.Index(replica + 1))
	if query.refusedBy.Count() >= exportQuorum {
		g.finishQuery(query, fmt.Errorf("the tenant of key %x has a spending key, and must first run "+
			"`keyforge spending-key authorize-export`: %w", query.PublicKey, err))
	}
}

func (g *exportGuard) verifyRequest(query *exportQuery, request *record.CertifiedEntry) error {
	if request == nil {
		return errors.New("the ledger has no authorization")
	}
	policy := g.node.newSpendingPolicy()
	grant, err := policy.VerifyRequest(request, protocol.PurposeExport)
	if err != nil {
		return err
	}
	return query.checkGrant(&policy, grant)
}

// checkGrant checks that a grant is for the query's key, and opens its pins.
func (q *exportQuery) checkGrant(policy *signing.Policy, grant *protocol.Grant) (err error) {
	// A client cannot refuse an x-only key that is also a valid Ed25519 key, so the grant must be valid for both.
	isXOnly := len(q.pins) > 0 && len(q.PublicKey) == group.Secp256k1Group.GetPointSize() &&
		bytes.Equal(grant.Authorization.PublicKey, q.PublicKey[1:])
	if !isXOnly && !bytes.Equal(grant.Authorization.PublicKey, q.PublicKey) {
		return fmt.Errorf("the authorization is for key %x", grant.Authorization.PublicKey)
	}
	for _, pin := range q.pins {
		err = cmp.Or(err, policy.VerifyPin(grant, pin))
	}
	return err
}
