package signingservice

import (
	"cmp"
	"errors"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxSchnorrJobCount keeps concurrent signatures below the runs that a coordinator holds. At a round trip of 80 ms,
	// it allows at most 800 a second.
	maxSchnorrJobCount = 512
	// maxECDSAJobsPerCoordinator bounds a coordinator's memory: it relays 35 MB per signature.
	maxECDSAJobsPerCoordinator = 12
	// maxJobsPerFreeJob limits a tenant's jobs by those that remain free: one tenant leaves a sixteenth to the others.
	maxJobsPerFreeJob = 15
	// minECDSAHedgeDelay exceeds the duration of a signature with ten faulty members. A second coordinator repeats no
	// setup, because the holders create each only once.
	minECDSAHedgeDelay = 3 * time.Second
)

// jobCost covers the commit, its certification and two signing rounds.
var jobCost = scheduler.Cost{Class: "signatures", Weight: 1, Target: 400 * time.Millisecond}

// ecdsaJobCost is that of about 0.9 s of CPU time.
var ecdsaJobCost = scheduler.Cost{Weight: 4, Target: time.Second}

// schemeQueue admits the jobs of one scheme. An ECDSA signature costs about 30 times a Schnorr signature, so each
// scheme has its own flows, job limit and coordinator timeouts, and neither delays the other's admission.
type schemeQueue struct {
	flowPrefix string
	cost       scheduler.Cost
	// maxJobCount does not apply to a tenant's first job, which only the limiter delays.
	maxJobCount int
	// requestTimeout is the time from a request's admission to its refusal.
	requestTimeout time.Duration
	coordinators   *scheduler.Pool
	// admittedCount counts the jobs that are neither queued nor finished.
	admittedCount    int
	admittedByTenant map[string]int
}

func newSchemeQueues(c *Context) map[protocol.Scheme]*schemeQueue {
	coordinatorCount := len(c.Genesis.Coordinators)
	queues := map[protocol.Scheme]*schemeQueue{
		protocol.SchemeSchnorr: {flowPrefix: "signatures/", cost: jobCost, maxJobCount: maxSchnorrJobCount,
			requestTimeout: 10 * time.Second},
		protocol.SchemeECDSA: {flowPrefix: "ecdsa/", cost: ecdsaJobCost,
			maxJobCount: maxECDSAJobsPerCoordinator * coordinatorCount, requestTimeout: 25 * time.Second},
	}
	for _, queue := range queues {
		queue.coordinators = scheduler.NewPool(c, c, coordinatorCount, c.GetCoordinatorLink)
		queue.admittedByTenant = make(map[string]int)
	}
	queues[protocol.SchemeECDSA].coordinators.MinTimeout = minECDSAHedgeDelay
	return queues
}

func (q *schemeQueue) canAdmitJob(tenant string) bool {
	ownCount := q.admittedByTenant[tenant]
	return ownCount < maxJobsPerFreeJob*(q.maxJobCount-q.admittedCount) || ownCount == 0
}

func (q *schemeQueue) addJobs(tenant string, count int) {
	q.admittedCount += count
	q.admittedByTenant[tenant] += count
}

// resultVerifier returns a coordinator's result if it is a valid signature. It is safe outside the loop.
type resultVerifier func(*message.SigningResult) (Signature, error)

// newResultVerifier fails if the key has no child under the tweaks of context.
func newResultVerifier(
	scheme protocol.Scheme, publicKey []byte, context *protocol.SigningContext,
) (resultVerifier, error) {
	if scheme == protocol.SchemeECDSA {
		return newECDSAVerifier(publicKey, context)
	}
	g, err := group.Get(context.Curve)
	if err != nil {
		return nil, err
	}
	point, err := g.DecodePublicPoint(publicKey)
	if err != nil {
		return nil, err
	}
	key, err := frost.NewKey(g, []group.Point{point}, context.Tweaks...)
	return func(result *message.SigningResult) (Signature, error) {
		signed := Signature{Value: result.Signature[:], PublicKey: key.GetPublicKey()}
		if !frost.VerifySignature(g, signed.PublicKey, context.Message, signed.Value) {
			return Signature{}, errors.New("the Schnorr signature does not match the public key and the message")
		}
		return signed, nil
	}, err
}

func newECDSAVerifier(publicKey []byte, context *protocol.SigningContext) (resultVerifier, error) {
	var tweak frost.Tweak
	if len(context.Tweaks) > 0 {
		tweak = context.Tweaks[0]
	}
	tweakedKey, err := dkls.TweakPublicKey(publicKey, tweak.Value)
	return func(result *message.SigningResult) (Signature, error) {
		return Signature{Value: result.Signature[:], RecoveryID: result.RecoveryID, PublicKey: tweakedKey},
			dkls.VerifySignature(tweakedKey, [protocol.ECDSADigestSize]byte(context.Message),
				dkls.Signature{Value: result.Signature, RecoveryID: result.RecoveryID})
	}, cmp.Or(protocol.ValidateECDSAInput(context.Message, context.Tweaks), err)
}
