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

type admissionList struct {
	// selectionIndex is the lowest ledger index of a copied selection of protocol version 4 or later, or 0.
	selectionIndex uint64
	operators      []admittedOperator
}

func (l *admissionList) Transcode(c *wire.Codec) {
	wire.Uint(c, &l.selectionIndex)
	wire.List(c, &l.operators, math.MaxInt32)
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

// updateAdmissions does nothing unless body is an admission, a retirement, a verdict or a selection of a version.
func (r *retention) updateAdmissions(body record.Body, ledgerIndex uint64) {
	list := &r.removed.admitted
	if admit, isAdmission := body.(*record.Admit); isAdmission {
		if added := &admit.Admission; r.isRetainedIndex(ledgerIndex) && !r.hasAdmission(added.SigningKey) {
			list.operators = append(list.operators, admittedOperator{name: added.Name, signingKey: added.SigningKey})
			r.removed.isStored = false
		}
	} else if selectsRetention(body) && !r.isRetainedIndex(ledgerIndex) {
		list.selectionIndex, r.removed.isStored = ledgerIndex, false
	} else if len(list.operators) > 0 {
		names, culprit := validity.VerifyRemoval(r.node.options.Authority.GetAuthority(), body)
		for index := range list.operators {
			if o := &list.operators[index]; !o.isRemoved && (o.signingKey == culprit || slices.Contains(names, o.name)) {
				o.isRemoved, r.removed.isStored = true, false
			}
		}
	}
}

func selectsRetention(body record.Body) bool {
	signed, isAction := body.(*record.SignedAction)
	if !isAction {
		return false
	}
	selection, isSelection := signed.Action.(*record.SetProtocolVersion)
	return isSelection && selection.Version >= protocol.Version4
}

// isRetainedIndex reports whether honest replicas are known to send the records from ledgerIndex on. An earlier
// admission comes only from a faulty replica, and its removal from none.
func (r *retention) isRetainedIndex(ledgerIndex uint64) bool {
	selectionIndex := r.removed.admitted.selectionIndex
	return r.node.options.Genesis.ProtocolVersion >= protocol.Version4 ||
		selectionIndex > 0 && ledgerIndex >= selectionIndex
}

func (r *retention) hasAdmission(signingKey signature.PublicKey) bool {
	return slices.ContainsFunc(r.removed.admitted.operators,
		func(o admittedOperator) bool { return o.signingKey == signingKey })
}

// hasStoredAdmission reports whether a committed row holds admission. The name matters, because a retirement of the
// stored name ends the entry.
func (r *retention) hasStoredAdmission(admission *protocol.Admission) bool {
	return r.removed.isStored && slices.Contains(r.removed.admitted.operators,
		admittedOperator{name: admission.Name, signingKey: admission.SigningKey})
}

// ListAdmittedKeys returns the signing keys that the pool of each attestation must include.
func (n *Node) ListAdmittedKeys() (signingKeys []signature.PublicKey) {
	for _, o := range n.retention.removed.admitted.operators {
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
