package simulation

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	requestCount = 12
	// vaultCount is small enough that some requests name the same vault.
	vaultCount     = 12
	readCount      = 100
	attemptTimeout = 5 * time.Second
	maxRetryDelay  = 400 * time.Millisecond
)

// request is a client's call, which it retries until a referee acknowledges it.
type request struct {
	owner  log.Owner
	curve  group.ID
	scheme protocol.Scheme
	// minGeneration is 0 for a create. A reshare requests that generation.
	minGeneration uint32
	// recoveryCount is that of the ledger whose key a reshare names. Its client stops after the next recovery.
	recoveryCount int
}

func (s *simulation) scheduleClients() {
	for range requestCount {
		owner := log.Owner{Tenant: drawElement(s, s.genesis.Tenants).Name,
			VaultID: fmt.Sprint("vault-", s.random.IntN(vaultCount))}
		r, start := request{owner: owner, curve: drawElement(s, protocoltest.Curves)}, s.drawDuration(faultDuration)
		s.requestTimes = append(s.requestTimes, start)
		s.pendingRequestCount++
		s.clock.Schedule(start, func() { s.attemptRequest(r) })
	}
	if isECDSASeed(s.result.Seed) {
		s.scheduleECDSAKey()
	}
	if isPadSeed(s.result.Seed) {
		for range padSeedRequestCount {
			s.clock.Schedule(s.drawDuration(faultDuration), s.startRandomRequest)
		}
	}
	for range readCount {
		s.clock.Schedule(s.drawDuration(faultDuration), s.readLedger)
	}
}

func (s *simulation) startRequest(r request) {
	s.pendingRequestCount++
	s.attemptRequest(r)
}

func (s *simulation) attemptRequest(r request) {
	if getVaultState(s.history.view, r.owner) == state.VaultClosed ||
		r.scheme == protocol.SchemeECDSA && getEnrollment(s.history.view, s.findTenant(r.owner.Tenant)).Chain == nil ||
		r.minGeneration > 0 && r.recoveryCount != s.recoveryCount {
		s.pendingRequestCount--
		return
	}
	p := s.findLeader().process
	s.clock.Schedule(s.drawDuration(30*time.Millisecond), s.readLedger)
	if s.drawBool(0.5) {
		p = drawElement(s, s.referees).process // A follower relays the request.
	}
	retry := func() { s.clock.Schedule(s.drawDuration(maxRetryDelay), func() { s.attemptRequest(r) }) }
	if p == nil {
		retry()
		return
	}
	isFinished, cancel := false, func() {}
	timeout := s.clock.Schedule(attemptTimeout, func() {
		isFinished = true
		p.Schedule(0, func() { cancel() })
		retry()
	})
	finish := func(view *ledger.View, err error) {
		if isFinished {
			return
		}
		isFinished = true
		timeout.Stop()
		s.logger.Debug("response", "node", p.node.name, "vault", r.owner, "generation", r.minGeneration, "error", err)
		if err != nil {
			retry()
		} else {
			s.finishRequest(r, p.node, view)
		}
	}
	replacedDiskCount := s.replacedDiskCount
	done := func(err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		p.releaseOutput(outputKey, func(view *ledger.View, err error) {
			if err != nil || r.minGeneration > 0 {
				finish(view, err)
			} else {
				p.acknowledgeNewKey(view, r.owner, replacedDiskCount, func(err error) { finish(view, err) })
			}
		})
	}
	p.Schedule(0, func() {
		if r.minGeneration == 0 {
			cancel = p.referee.CreateKey(s.findTenant(r.owner.Tenant).getCertificate().GetPublicKey(), r.owner,
				protocol.KeyType{Curve: r.curve, Scheme: r.scheme}, scheduler.PriorityLive, done)
		} else {
			cancel = s.requestReshare(r, p, done)
		}
	})
}

// requestReshare signs for a new committee if p can commit that request, and otherwise sends an unsigned one.
func (s *simulation) requestReshare(r request, p *process, done func(error)) (cancel func()) {
	tenantKey, view := s.findTenant(r.owner.Tenant).getCertificate(), p.referee.GetView()
	redraw := &record.RequestRedraw{Generation: r.minGeneration - 1, TenantKey: tenantKey.GetPublicKey()}
	if p.referee.IsLeading() {
		if vault, err := view.FindVault(r.owner); err == nil && vault.IsIssued() {
			if key, err := view.GetKeyRecord(vault.GetCurrentGeneration().IssueIndex); err == nil {
				redraw.PublicKey = key.PublicKey
				binary.BigEndian.PutUint64(redraw.Nonce[:], uint64(s.clock.Now()))
				redraw.Signature = tenantKey.Sign(redraw.ComputeDigest(s.genesis.ClusterID))
				s.findTenant(r.owner.Tenant).approveRedraw(view, redraw)
				s.redrawRequests[redraw.ComputeDigest(s.genesis.ClusterID)] = true
				return p.referee.RedrawKey(redraw, done)
			}
		}
	}
	return p.referee.ReshareKey(redraw.TenantKey, r.owner, redraw.Generation, done)
}

// finishRequest records the key that replica has acknowledged from view, and sometimes continues with a reshare.
func (s *simulation) finishRequest(r request, replica *node, view *ledger.View) {
	s.reportViolation(s.history.acknowledgeKey(view, r.owner, r.minGeneration))
	if keys := s.history.acknowledged.keys; len(keys) > 0 {
		s.scheduleSignatures(keys[len(keys)-1])
	}
	if r.scheme == protocol.SchemeECDSA && r.minGeneration == 0 {
		s.scheduleECDSASignatures(r.owner)
	}
	s.onAcknowledgement.fireOnce(replica)
	s.readLedger()
	s.clock.Schedule(s.drawDuration(2*minMessageDelay), s.readLedger)
	if !s.drawBool(s.getReshareProbability(r)) {
		s.pendingRequestCount--
		return
	}
	r.minGeneration, r.recoveryCount = r.minGeneration+1, s.recoveryCount
	s.clock.Schedule(s.drawDuration(time.Second), func() { s.attemptRequest(r) })
}

func (s *simulation) readLedger() {
	s.requestRead(drawElement(s, s.referees), func(*ledger.View, error) {})
}

// requestRead checks that a linearizable read shows all that any client saw before the read started. If a lying
// leader has answered it, the read must show what two honest peers had signed. It does not call done if the replica
// is down.
func (s *simulation) requestRead(replica *node, done func(*ledger.View, error)) {
	p, expected := replica.process, s.history.acknowledged
	if p == nil {
		return
	}
	p.Schedule(0, func() {
		start, signedSizes := s.clock.Now(), slices.Sorted(maps.Values(p.signedSizes))
		p.referee.RequestReadBarrier(func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			if replica.staleReadTime >= start {
				expected = acknowledgedState{}
				if len(signedSizes) >= 2 {
					expected.ledgerSize = signedSizes[len(signedSizes)-2]
				}
			}
			staleErr := expected.checkView(p.getView())
			p.releaseOutput(outputRead, func(view *ledger.View, err error) {
				if err == nil {
					s.result.Reads++
					p.hasServedRead = true
					s.history.acknowledgeView(view)
					if staleErr != nil {
						s.reportViolation(fmt.Errorf("linearizable read from %s: %w", replica.name, staleErr))
					}
				}
				done(view, err)
			})
		})
	})
}
