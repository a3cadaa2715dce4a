package signature

import (
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

const (
	// frequentKeyCapacity covers the replicas and the VRF key of two clusters, or those of one and its administrators.
	frequentKeyCapacity = 16
	// minTableUseCount is the number of a key's verifications that precede its table, which costs about as much.
	minTableUseCount = 64
)

type frequentKey struct {
	useCount atomic.Uint64
	// table is nil until minTableUseCount, and for a key that is no wire point.
	table atomic.Pointer[keyTable]
}

// keyTable holds the multiples of a key without its torsion component.
type keyTable struct {
	*group.PublicTable
	hasPrimeOrder bool
}

var (
	// lru.New fails only for a capacity below 1.
	frequentKeys, _ = lru.New[PublicKey, *frequentKey](frequentKeyCapacity)
	// getBaseTable returns that of 8G. See equationSum.
	getBaseTable = sync.OnceValue(func() *group.PublicTable {
		g := group.Ed25519Group
		return group.NewPublicTable(g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(8)))
	})
)

// VerifyFrequent is Verify for one of the few keys whose signatures a process verifies all the time. It keeps a table
// of multiples for each, which about halves the cost of a valid signature.
func VerifyFrequent(key PublicKey, digest [32]byte, s Signature) bool {
	entry := batchEntry{key, digest, s}
	if validSignatures.containsInput(s[:], entry) {
		return true
	}
	table := findTable(key)
	return table != nil && entry.satisfiesEquation(table) || Verify(key, digest, s)
}

// findTable counts a use of key, and returns its table or nil.
func findTable(key PublicKey) *keyTable {
	frequent, found := frequentKeys.Get(key)
	if !found {
		frequent = new(frequentKey)
		frequentKeys.Add(key, frequent)
	}
	if frequent.useCount.Add(1) == minTableUseCount {
		if point, err := group.Ed25519Group.DecodePoint(key[:]); err == nil {
			frequent.table.Store(&keyTable{group.NewPublicTable(point), ValidatePublicKey(key) == nil})
		}
	}
	return frequent.table.Load()
}

// satisfiesEquation checks 8R + 8kA - 8sG = 0. As with equationSum.addBatch, false does not refute the signature.
func (e *batchEntry) satisfiesEquation(table *keyTable) bool {
	g := group.Ed25519Group
	sum, pointErr := g.DecodePoint(e.signature.GetNoncePoint())
	response, scalarErr := g.DecodeScalar(e.signature[32:])
	if pointErr != nil || scalarErr != nil {
		return false
	}
	table.AddMultiple(sum, e.computeChallenge(g.NewScalar()))
	getBaseTable().AddMultiple(sum, response.Negate(response))
	return sum.IsIdentity()
}
