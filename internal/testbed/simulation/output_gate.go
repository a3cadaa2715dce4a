package simulation

import (
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Each procedure stands for its class of responses.
const (
	// wholeLedgerProcedure can show any entry.
	wholeLedgerProcedure = keyforgev1.KeyforgeServiceListEventsProcedure
	// recordProcedure shows a certified record, and claims that no later one has changed it.
	recordProcedure = keyforgev1.KeyforgeServiceGetKeyProcedure
	// prefixProcedure returns certified entries without a read lease.
	prefixProcedure = keyforgev1.KeyforgeServiceExportLedgerProcedure
)

var errCertificationPending = errors.New("the certification has not been requested")

// passOutputGate passes done the API server's decision on a successful response of procedure. That function blocks
// for a certification, so it runs again once the certification has ended.
func (p *process) passOutputGate(procedure string, done func(error)) {
	runGate := func(certificationErr error) error {
		return apiserver.ReleaseOutput(procedure, nil, func() error { return certificationErr }, p.referee.CheckReadLease)
	}
	if err := runGate(errCertificationPending); !errors.Is(err, errCertificationPending) {
		done(err)
		return
	}
	p.referee.RequestCertification(p.getView().Size, record.CertificationQuorum, func(_ *ledger.CertifiedLog, err error) {
		done(runGate(err))
	})
}

// releaseOutput records a response that relies on the replica's whole ledger, and passes done that ledger.
func (p *process) releaseOutput(kind outputKind, done func(*ledger.View, error)) {
	view := p.getView()
	p.passOutputGate(wholeLedgerProcedure, func(err error) {
		if err == nil {
			p.simulation.monitorReferees()
			p.simulation.recordOutput(kind, p.node, view, view.Size)
		}
		done(view, err)
	})
}

// probeReplicas calls procedure on each replica, which must refuse unless its ledger holds all that clients have seen.
// The call reads only records that are already certified. No lying replica may be leading.
func (s *simulation) probeReplicas(replicas []*node, procedure string) {
	expected := s.history.acknowledged
	for _, n := range replicas {
		p := n.process
		if p == nil {
			continue
		}
		checkResponse := func(err error) {
			if err != nil {
				return
			}
			if staleErr := expected.checkView(p.getView()); staleErr != nil {
				s.reportViolation(fmt.Errorf("%s answered %s from an outdated ledger: %w", n.name, procedure, staleErr))
			}
		}
		p.Schedule(0, func() {
			p.referee.RequestReadBarrier(func(err error) {
				if err == nil {
					p.passOutputGate(procedure, checkResponse)
				}
			})
		})
	}
}
