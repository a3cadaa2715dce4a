package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/chain/bitcoin"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// The numbers of inputs that SignPSBT signs at a time. An ECDSA signature costs about 20 times more.
const (
	maxConcurrentSchnorrInputs = 64
	maxConcurrentECDSAInputs   = 8
)

// DefaultMaxFee is the default of PSBTOptions.MaxFee: 0.1 bitcoins.
const DefaultMaxFee = bitcoin.DefaultMaxFee

type (
	// Satoshis is an amount of bitcoins.
	Satoshis = bitcoin.Amount
	// TransactionReview lists a transaction's inputs, payments, change and fee. It is computed from what is signed: an
	// output is change only if its script derives from the vault's key. Its String method is for a person.
	TransactionReview = bitcoin.Review
)

// PSBTOptions holds the optional parameters of SignPSBT.
type PSBTOptions struct {
	// Network decides only how the review writes addresses. The default is Mainnet.
	Network string
	// MaxFee refuses a transaction with a higher fee. The default is DefaultMaxFee.
	MaxFee Satoshis
	// RequestID is that of SignOptions. The record of the first signed input has it, and the IDs of the others derive from
	// it. The review lists them all.
	RequestID []byte
	// OnReview, if set, precedes the first signature, and prevents all by returning an error.
	OnReview func(*TransactionReview) error
	// OnStart is that of SignOptions.
	OnStart func(*Key)
	// OnProgress, if set, is called after each signature, concurrently.
	OnProgress func()
}

// SignedPSBT is the result of SignPSBT.
type SignedPSBT struct {
	// PSBT is in base64. It has the vault's signatures, and is otherwise unchanged.
	PSBT string `json:"psbt"`
	// Transaction is ready for broadcasting. It is empty while other parties have inputs to finalize.
	Transaction Hex                `json:"transaction,omitempty"`
	Review      *TransactionReview `json:"review"`
	Signatures  []InputSignature   `json:"signatures"`
}

// InputSignature is the signature of one input. Its Message and Salt match its record in ListAuditEvents.
type InputSignature struct {
	Input   int `json:"input"`
	Message Hex `json:"message"`
	*Signature
}

// psbtPlan is a reviewed PSBT, with a job for each of the vault's inputs.
type psbtPlan struct {
	wallet   *bitcoin.Wallet
	psbt     *bitcoin.PSBT
	review   *TransactionReview
	requests []bitcoin.InputRequest
	jobs     []*signingJob
}

// newPSBTPlan returns jobs without salts and request IDs.
func newPSBTPlan(key *ExtendedKey, wallet *bitcoin.Wallet, psbt *bitcoin.PSBT) (plan *psbtPlan, err error) {
	plan = &psbtPlan{wallet: wallet, psbt: psbt}
	if plan.review, plan.requests, err = wallet.ReviewPSBT(psbt); err != nil {
		return nil, newArgumentError(err)
	}
	scheme := protocol.SchemeSchnorr
	if wallet.IsECDSA {
		scheme = protocol.SchemeECDSA
	}
	plan.jobs = make([]*signingJob, len(plan.requests))
	errs := make([]error, len(plan.requests))
	parallel.RunEach(len(plan.requests), func(offset int) {
		request := plan.requests[offset]
		plan.jobs[offset], errs[offset] = newSigningJob(key, signingInput{message: request.Sighash, scheme: scheme,
			path: request.Path, isTaproot: !wallet.IsECDSA, merkleRoot: request.MerkleRoot})
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, newArgumentError(err)
	}
	return plan, nil
}

// preparePSBT parses and reviews content, and applies MaxFee.
func (c *Client) preparePSBT(
	ctx context.Context, vaultID string, content []byte, options *PSBTOptions,
) (*ExtendedKey, *psbtPlan, error) {
	psbt, err := bitcoin.ParsePSBT(content)
	if err != nil {
		return nil, nil, newArgumentError(err)
	}
	key, err := c.GetExtendedKey(ctx, vaultID)
	if err != nil {
		return nil, nil, err
	}
	wallet, err := key.newWallet(options.Network)
	if err != nil {
		return nil, nil, err
	}
	plan, err := newPSBTPlan(key, wallet, psbt)
	if err != nil {
		return nil, nil, err
	}
	if maxFee := cmp.Or(options.MaxFee, DefaultMaxFee); plan.review.Fee > maxFee {
		return nil, nil, newArgumentError(fmt.Errorf("the fee is %s, which exceeds the maximum of %s; if it is "+
			"intended, raise --max-fee", plan.review.Fee, maxFee))
	}
	return key, plan, c.checkChange(ctx, vaultID, plan.review)
}

// checkChange asks two replicas for the vault's state, so that one can neither hide a closing nor invent one.
func (c *Client) checkChange(ctx context.Context, vaultID string, review *TransactionReview) error {
	if !review.HasChange() {
		return nil
	}
	status, err := c.GetVault(ctx, vaultID)
	if err != nil {
		return err
	}
	return (&Key{VaultID: vaultID, State: status.GetState()}).checkChange(review)
}

// SignPSBT signs every input of a Bitcoin transaction that belongs to the vault: Taproot key spends for a Schnorr key,
// and P2WPKH for an ECDSA key. content is a PSBT of version 0 or 2, in binary, base64 or hex. Each input is one call of
// Sign, and several run at a time, so credential must be safe for concurrent use.
func (c *Client) SignPSBT(
	ctx context.Context, vaultID string, content []byte, credential crypto.Signer, options PSBTOptions,
) (*SignedPSBT, error) {
	requestID, err := selectRequestID(options.RequestID)
	if err != nil {
		return nil, err
	}
	_, plan, err := c.preparePSBT(ctx, vaultID, content, &options)
	if err != nil {
		return nil, err
	}
	plan.setRequestIDs(requestID)
	for _, job := range plan.jobs {
		salt, err := c.deriveMessageSalt(ctx, job.authorization.RequestID)
		if err != nil {
			return nil, err
		}
		job.setSalt(salt)
	}
	signed, err := c.runPSBTPlan(ctx, plan, credential, &options)
	return signed, addRetryAdvice(ctx, err, requestID)
}

// selectRequestID returns chosen, or a random ID if that is empty.
func selectRequestID(chosen []byte) (id protocol.RequestID, err error) {
	if size := len(chosen); size != 0 && size != RequestIDSize {
		return id, newArgumentError(fmt.Errorf("the request ID has %d bytes, expected %d", size, RequestIDSize))
	}
	rand.Read(id[:])
	copy(id[:], chosen)
	return id, nil
}

func deriveInputDigest(tag string, seed []byte, inputIndex int) protocol.Digest {
	return protocol.ComputeDigest(tag, seed, binary.BigEndian.AppendUint32(nil, uint32(inputIndex)))
}

func (p *psbtPlan) setRequestIDs(requestID protocol.RequestID) {
	for offset, job := range p.jobs {
		inputIndex, id := p.requests[offset].Index, &job.authorization.RequestID
		if *id = requestID; offset > 0 {
			digest := deriveInputDigest("input-request-id", requestID[:], inputIndex)
			copy(id[:], digest[:])
		}
		p.review.Inputs[inputIndex].RequestID = Hex(id[:]).String()
	}
}

func (c *Client) runPSBTPlan(
	ctx context.Context, plan *psbtPlan, credential crypto.Signer, options *PSBTOptions,
) (*SignedPSBT, error) {
	if options.OnReview != nil {
		if err := options.OnReview(plan.review); err != nil {
			return nil, err
		}
	}
	plan.jobs[0].reportStart(options.OnStart)
	signed := &SignedPSBT{Review: plan.review, Signatures: make([]InputSignature, len(plan.jobs))}
	values := make([][]byte, len(plan.jobs))
	runJob := func(ctx context.Context, offset int) error {
		job, inputIndex := plan.jobs[offset], plan.requests[offset].Index
		signature, err := c.runSigningJob(ctx, job, credential)
		if err != nil {
			return fmt.Errorf("input %d: %w", inputIndex, err)
		}
		signed.Signatures[offset], values[offset] = InputSignature{inputIndex, job.message, signature}, signature.Signature
		if options.OnProgress != nil {
			options.OnProgress()
		}
		return nil
	}
	// The first record binds the request ID to the whole transaction. If the ID is in use, no other input is signed.
	if err := runJob(ctx, 0); err != nil {
		return nil, err
	}
	calls, groupContext := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentSchnorrInputs)
	if plan.wallet.IsECDSA {
		calls.SetLimit(maxConcurrentECDSAInputs)
	}
	for offset := 1; offset < len(plan.jobs); offset++ {
		calls.Go(func() error { return runJob(groupContext, offset) })
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	signed.Transaction = plan.wallet.AddSignatures(plan.psbt, plan.requests, values)
	signed.PSBT = plan.psbt.String()
	return signed, nil
}
