package operator

import (
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// admissionsKey holds an admissionList.
const admissionsKey = "Retention/admissions"

type admissionList []admittedOperator

func (l *admissionList) Transcode(c *wire.Codec) {
	wire.List(c, (*[]admittedOperator)(l), math.MaxInt32)
}

// admittedOperator is an operator outside the genesis whose admission retention has copied.
type admittedOperator struct {
	name       string
	signingKey signature.PublicKey
	// isRemoved is set only by a removal that replicas cannot forge. The entry stays, because a replica can repeat the
	// admission.
	isRemoved bool
}

func (o *admittedOperator) Transcode(c *wire.Codec) {
	c.String(&o.name, protocol.MaxNameSize)
	c.Fixed(o.signingKey[:])
	c.Bool(&o.isRemoved)
}

// updateAdmissions does nothing unless body is an admission, a retirement or a verdict.
func (r *retention) updateAdmissions(body record.Body) {
	list := &r.removed
	if admit, isAdmission := body.(*record.Admit); isAdmission {
		if added := &admit.Admission; !r.hasAdmission(added.SigningKey) {
			list.admitted = append(list.admitted, admittedOperator{name: added.Name, signingKey: added.SigningKey})
			list.isStored = false
		}
	} else if len(list.admitted) > 0 {
		names, culprit := validity.VerifyRemoval(r.node.options.Authority.GetAuthority(), body)
		for index := range list.admitted {
			if o := &list.admitted[index]; !o.isRemoved && (o.signingKey == culprit || slices.Contains(names, o.name)) {
				o.isRemoved, list.isStored = true, false
			}
		}
	}
}

func (r *retention) hasAdmission(signingKey signature.PublicKey) bool {
	return slices.ContainsFunc(r.removed.admitted, func(o admittedOperator) bool { return o.signingKey == signingKey })
}

// hasStoredAdmission reports whether a committed row holds admission. The name matters, because a retirement of the
// stored name ends the entry.
func (r *retention) hasStoredAdmission(admission *protocol.Admission) bool {
	return r.removed.isStored && slices.Contains(r.removed.admitted,
		admittedOperator{name: admission.Name, signingKey: admission.SigningKey})
}

// ListAdmittedKeys returns the signing keys that the pool of each attestation must include.
func (n *Node) ListAdmittedKeys() (signingKeys []signature.PublicKey) {
	for _, o := range n.retention.removed.admitted {
		if !o.isRemoved {
			signingKeys = append(signingKeys, o.signingKey)
		}
	}
	return signingKeys
}

// isPoolComplete reports whether query.PoolDigest covers the result of ListAdmittedKeys.
func (n *Node) isPoolComplete(query *message.LinkQuery) bool {
	signingKeys := n.ListAdmittedKeys()
	if protocol.ComputePoolDigest(signingKeys) == query.PoolDigest {
		return true
	}
	isListed := make(map[signature.PublicKey]bool)
	for _, signingKey := range query.Pool {
		isListed[signingKey] = true
	}
	return protocol.ComputePoolDigest(query.Pool) == query.PoolDigest &&
		!slices.ContainsFunc(signingKeys, func(signingKey signature.PublicKey) bool { return !isListed[signingKey] })
}
