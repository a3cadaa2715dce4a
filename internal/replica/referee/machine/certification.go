package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// LedgerSynced reports that the first Size entries of the local ledger survive a power loss.
type LedgerSynced struct{ Size uint64 }

// LedgerCertified reports that the replica holds a certified checkpoint of Size entries.
type LedgerCertified struct{ Size uint64 }

// CertificationExpedited asks the leader to propose the first Size entries to the witnesses without waiting for more.
type CertificationExpedited struct{ Size uint64 }

// CertificationRequested is the event of Scope.RequestCertification.
type CertificationRequested struct {
	Size   uint64
	Quorum int
	Done   func(*ledger.CertifiedLog, error)
}

// RequestCertification passes done a log of at least size entries that at least quorum replicas have signed, or a
// *refusal.Error after two seconds. The local ledger need not have that size yet.
func (c *Scope) RequestCertification(size uint64, quorum int, done func(*ledger.CertifiedLog, error)) {
	c.Publish(CertificationRequested{size, quorum, func(log *ledger.CertifiedLog, err error) {
		if !c.isStopped {
			done(log, err)
		}
	}})
}

// RequestCertifiedEntry is RequestCertification for the record at index and its proof.
func (c *Scope) RequestCertifiedEntry(index uint64, quorum int, done func(*record.CertifiedEntry, error)) {
	c.RequestCertification(index+1, quorum, func(log *ledger.CertifiedLog, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var entry *record.CertifiedEntry
		c.Offload(func() { entry, err = log.ProveEntry(index) }, func() { done(entry, err) })
	})
}

// ServeCertifiedEntry is RequestCertifiedEntry for a query of peer. It sends the result of newResponse, or nothing
// after an error: the peer retries.
func (c *Scope) ServeCertifiedEntry(
	peer signature.PublicKey, index uint64, quorum int, newResponse func(*record.CertifiedEntry) message.Message,
) {
	c.RequestCertification(index+1, quorum, func(log *ledger.CertifiedLog, err error) {
		if err != nil {
			return
		}
		c.ServeQuery(peer, func() (message.Message, error) {
			entry, err := log.ProveEntry(index)
			if err != nil {
				return nil, err
			}
			return newResponse(entry), nil
		})
	})
}
