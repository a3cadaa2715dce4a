package operator

import "time"

// supersededShareLifetime is the least time for which a share outlasts its reshare. By then the other holders have
// received and synced the new generation.
const supersededShareLifetime = 3 * lazySyncDelay

// supersededExpiry says that the shares that were superseded up to cursor may be dropped at deadline.
type supersededExpiry struct {
	cursor   uint64
	deadline time.Duration
}

// dropExpiredShares must follow an accepted batch of outcomes, which shows that the ledger still holds the reshares.
// So neither an outage of the referee nor a restart drops a share.
func (s *outcomeStream) dropExpiredShares() {
	n := s.node
	if n.loop.Now() < s.expiry.deadline {
		return
	}
	if s.expiry.cursor > 0 {
		if err := n.shares.DropSuperseded(s.expiry.cursor); err != nil {
			n.stopOnError(err)
		}
	}
	s.expiry = supersededExpiry{n.shares.GetProgress().Cursor, n.loop.Now() + supersededShareLifetime}
}
