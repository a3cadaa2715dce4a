package pads

import (
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// padsPerSecond is a quarter more than an honest replica requests, and takes about a tenth of a core.
	padsPerSecond = 5 * protocol.MaxPadCount
	// padBurst is twice what an honest replica repeats on a new link.
	padBurst = 32 * protocol.MaxPadCount
	// rangeCost is the cost of a pair key, in pads.
	rangeCost = protocol.MaxPadCount / protocol.MaxPadRangeCount
)

// Committer signs commitments to the pads that the operator shares with dealers.
type Committer struct {
	config Config
	// limiters has an element per replica. Silence makes draws skip the operator, so one replica must not be able to
	// delay the answers to another.
	limiters [protocol.RefereeCount]*rate.Limiter
}

// NewCommitter returns a committer.
func NewCommitter(config Config) *Committer {
	c := &Committer{config: config}
	for index := range c.limiters {
		c.limiters[index] = rate.NewLimiter(padsPerSecond, padBurst)
	}
	return c
}

// HandleRequest answers relay, which is replica or its worker, unless the operator lacks the epoch or the two together
// have exceeded their rate.
func (c *Committer) HandleRequest(replica int, relay signature.PublicKey, request *message.PadCommitmentRequest) {
	keyring := c.config.GetKeyring(request.Epoch)
	cost := max(protocol.CountPads(request.Ranges), rangeCost*len(request.Ranges))
	if keyring == nil || !c.limiters[replica].AllowN(eventloop.ConvertLoopTime(c.config.Loop.Now()), cost) {
		return
	}
	var commitments *protocol.PadCommitments
	var err error
	c.config.Loop.Offload(func() { commitments, err = keyring.CommitPads(request.Ranges) }, func() {
		party := c.config.Genesis.Referees[replica]
		if err != nil {
			c.config.Logger.Debug("refused a request for pads", "replica", party.Name, "error", err)
			return
		}
		c.config.Sender.Send(relay, &message.PadCommitmentResponse{RequestID: request.RequestID,
			Commitments: *commitments})
	})
}
