package operator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// removalsKey holds a removalList.
const removalsKey = "Retention/removals"

// removalGracePeriod is how long after a removal the operator still deals in reshares that were opened before it. It is
// bounded, because the replicas that approve a reshare choose its open index.
const removalGracePeriod = 10 * time.Minute

// removal is a retirement, which has a name, or a verdict, which has a signing key.
type removal struct {
	name        string
	signingKey  signature.PublicKey
	ledgerIndex uint64
	// graceEnd is on the monotonic clock, and is not stored.
	graceEnd time.Duration
}

func (r *removal) Transcode(c *wire.Codec) {
	c.String(&r.name, protocol.MaxNameSize)
	c.Fixed(r.signingKey[:])
	wire.Uint(c, &r.ledgerIndex)
}

// removalList holds the removals and admissions of the ledger that the operator follows. It omits those of abandoned
// branches, whose operators the referee may still draw, or does not know.
type removalList struct {
	removals []removal
	// admitted has its own row, because the previous release reads that of removalsKey after a rollback.
	admitted admissionList
	// restartTerm is that of the retentionProgress with which the list was stored.
	restartTerm uint64
	isStored    bool
}

func (l *removalList) Transcode(c *wire.Codec) {
	wire.Uint(c, &l.restartTerm)
	wire.List(c, &l.removals, math.MaxInt32)
}

// loadRemovals restarts the copy if an earlier release, which keeps no removals or no admissions, has made it.
func (r *retention) loadRemovals() error {
	exists, err := r.node.readRow(removalsKey, &r.removed)
	if err != nil {
		return err
	}
	r.removed.isStored = exists && r.removed.restartTerm == r.restartTerm
	if !r.removed.isStored {
		r.removed, r.nextIndex = removalList{}, 0
		return nil
	}
	if r.removed.isStored, err = r.node.readRow(admissionsKey, &r.removed.admitted); !r.removed.isStored {
		r.nextIndex = 0
	}
	return err
}

func (r *retention) storeRemovals(batch kv.Batch) {
	if !r.removed.isStored || r.removed.restartTerm != r.restartTerm {
		r.removed.isStored, r.removed.restartTerm = true, r.restartTerm
		batch.Set([]byte(removalsKey), wire.Encode(&r.removed))
		batch.Set([]byte(admissionsKey), wire.Encode(&r.removed.admitted))
	}
}

// addRemoval does nothing unless body is a verdict, a retirement, or a last resort that retires operators.
func (r *retention) addRemoval(body record.Body, ledgerIndex uint64) {
	added := removal{ledgerIndex: ledgerIndex, graceEnd: r.node.loop.Now() + removalGracePeriod}
	switch body := body.(type) {
	case *record.SignedAction:
		if record.GetRecovery(body) != nil { // No session outlasts a last resort.
			added.graceEnd = 0
		}
		for _, added.name = range record.ListRetiredNames(body.Action) {
			r.insertRemoval(added)
		}
	case record.Conviction:
		if verdict, err := body.GetProof().Judge(); err == nil {
			added.signingKey = verdict.Culprit.SigningKey
			r.insertRemoval(added)
		}
	}
}

func (r *retention) insertRemoval(added removal) {
	if !slices.ContainsFunc(r.removed.removals, func(known removal) bool {
		return known.name == added.name && known.signingKey == added.signingKey
	}) {
		r.removed.removals, r.removed.isStored = append(r.removed.removals, added), false
	}
}

// isEjected reports whether the ledger that the operator follows has a verdict against signingKey.
func (n *Node) isEjected(signingKey signature.PublicKey) bool {
	return slices.ContainsFunc(n.retention.removed.removals, func(r removal) bool { return r.signingKey == signingKey })
}

// CheckRecipients implements member.Host.
func (h *memberHost) CheckRecipients(reshare *protocol.SignedDescriptor) error {
	for _, removed := range h.node.retention.removed.removals {
		if reshare.Descriptor.OpenIndex < removed.ledgerIndex && h.node.loop.Now() < removed.graceEnd {
			continue
		}
		for index, credential := range reshare.Credentials { // They match the members.
			if credential.HasName(removed.name) || reshare.Descriptor.Members[index].SigningKey == removed.signingKey {
				return fmt.Errorf("recipient %d was retired or ejected at ledger index %d", index+1, removed.ledgerIndex)
			}
		}
	}
	return nil
}
