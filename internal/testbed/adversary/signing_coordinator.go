package adversary

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// The variants of cheat.CheatSigning. The run ID selects one.
const (
	variantStall = iota
	variantOtherMessage
	variantOwnAuthorization
	variantReuseNonces
	variantForgeResult
	variantFrameSigners
	signingVariantCount
)

// signingCoordinator intercepts a coordinator's messages.
type signingCoordinator struct {
	cheater
	runs *simplelru.LRU[message.RunID, *coordinatorRun]
}

type coordinatorRun struct {
	*message.SigningAssignment
	variant int
	leader  signature.PublicKey
	// attempt is the latest one.
	attempt protocol.SigningAttempt
	ecdsa   ecdsaTranscript
}

// NewCoordinator returns the interceptor of a coordinator.
func NewCoordinator(options Options) Interceptor {
	runs, _ := simplelru.NewLRU[message.RunID, *coordinatorRun](maxTrackedSessions, nil) // Fails only for a size below 1.
	return &signingCoordinator{newCheater(options), runs}
}

// WrapHandler implements Interceptor.
func (c *signingCoordinator) WrapHandler(node message.Handler) message.Handler {
	c.Handler = node
	return c
}

// HandleMessage implements message.Handler.
func (c *signingCoordinator) HandleMessage(from signature.PublicKey, received message.Message) {
	switch m := received.(type) {
	case *message.SigningAssignment:
		id := m.Request.RunID
		group := c.findListedGroup(id)
		if group == nil || group.Behavior != cheat.Stall && group.Behavior != cheat.CheatSigning {
			break
		}
		c.reportSigningCheat(group.Behavior, cheat.StageInjected)
		run := &coordinatorRun{SigningAssignment: m, variant: int(id[0]) % signingVariantCount, leader: from,
			ecdsa: ecdsaTranscript{parts: make(map[signature.PublicKey][]byte)}}
		if group.Behavior == cheat.Stall || run.variant == variantStall {
			return
		}
		c.runs.Add(id, run)
		forged := *m
		if run.variant == variantOtherMessage || run.variant == variantOwnAuthorization {
			forged.Request = c.forgeRequest(m.Request, run.variant)
		}
		c.forgeECDSAContext(run, &forged)
		received = &forged
	case *message.ECDSAParts, *message.ECDSAAnswer:
		if run, found := c.runs.Get(m.(message.RunMessage).GetRunID()); found && run.getFraming() == framingSubmitAnswers {
			c.frameECDSASigner(run, from, m)
		}
	case *message.PartialResponse:
		if run, found := c.runs.Get(m.Next.RunID); found && run.variant == variantFrameSigners {
			c.frameSigner(run, from, m.Partial)
		}
	}
	c.Handler.HandleMessage(from, received)
}

// forgeRequest substitutes the message and, for variantOwnAuthorization, a record that the coordinator signs itself.
func (c *signingCoordinator) forgeRequest(request message.NonceRequest, variant int) message.NonceRequest {
	request.Context.Message = []byte("pay the coordinator, in 32 bytes")
	var entry record.Record
	if variant != variantOwnAuthorization || c.logFailure(wire.Decode(request.Request.Entry, &entry)) {
		return request
	}
	if body, isRequest := entry.Body.(*record.SpendingRequest); isRequest {
		key, forged := signature.NewPrivateKey(request.Salt), &body.Authorization
		forged.MessageDigest = protocol.ComputeMessageDigest(request.Salt, request.Context.Message)
		request.Context.AuthorizationDigest = forged.ComputeDigest(c.Genesis.ClusterID)
		signed, err := protocol.NewSpendingSignature(key.GetSigner(), request.Context.AuthorizationDigest)
		c.logFailure(err)
		forged.Signature = signed
		request.Request.Entry = wire.Encode(&entry)
	}
	return request
}

// frameSigner submits a valid partial signature as evidence, as it is and with another message.
func (c *signingCoordinator) frameSigner(
	run *coordinatorRun, victim signature.PublicKey, partial protocol.PartialSignature,
) {
	for _, signed := range [][]byte{run.Request.Context.Message, []byte("another message")} {
		evidence := protocol.SigningEvidence{Context: run.Request.Context, Attempt: run.attempt, SigningKey: victim,
			Signer: protocol.Index(slices.Index(run.Holders, victim) + 1), Partial: partial}
		evidence.Context.Message = signed
		c.Network.Send(run.leader, &message.SigningEvidenceSubmission{Evidence: evidence})
	}
}

// Send implements message.Sender.
func (c *signingCoordinator) Send(to signature.PublicKey, sent message.Message) {
	switch m := sent.(type) {
	case *message.PartialRequest:
		if run, found := c.runs.Get(m.RunID); found {
			// A lying replica may have assigned the run again, with other holders.
			index := protocol.Index(slices.Index(run.Holders, to) + 1)
			run.attempt = m.Attempt
			if run.variant == variantReuseNonces && index > 0 && m.Attempt.Signers.Contains(index) {
				defer c.Network.Send(to, repeatOwnNonce(m, index))
			}
		}
	case *message.ECDSAParts, *message.ECDSARequest:
		if run, found := c.runs.Get(m.(message.RunMessage).GetRunID()); found {
			sent = c.alterECDSAMessage(run, to, m)
		}
	case *message.SigningResult:
		if run, found := c.runs.Get(m.RunID); found && run.variant == variantForgeResult {
			sent = &message.SigningResult{RunID: m.RunID}
		}
	}
	c.Network.Send(to, sent)
}

// repeatOwnNonce returns a request with the same nonce of the signer at index, and another challenge.
func repeatOwnNonce(request *message.PartialRequest, index protocol.Index) *message.PartialRequest {
	signers, nonces := request.Attempt.Signers, request.Attempt.Nonces
	size := len(nonces) / signers.Count()
	return &message.PartialRequest{RunID: request.RunID, Attempt: protocol.SigningAttempt{Signers: signers,
		Nonces: slices.Repeat(nonces[signers.CountBelow(index)*size:][:size], signers.Count())}}
}
