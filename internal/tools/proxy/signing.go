package proxy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/chain/bitcoin"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

// messageFields selects what a key signs.
type messageFields struct {
	Message    hexField        `json:"message"`
	Digest     hexField        `json:"digest"`
	Path       string          `json:"path"`
	Taproot    bool            `json:"taproot"`
	MerkleRoot merkleRootField `json:"merkle_root"`
}

type psbtFields struct {
	PSBT   string           `json:"psbt"`
	MaxFee *client.Satoshis `json:"max_fee_satoshis"`
}

// getMaxFee returns 0 for the SDK's default.
func (f *psbtFields) getMaxFee() (client.Satoshis, error) {
	if f.MaxFee == nil {
		return 0, nil
	} else if *f.MaxFee <= 0 {
		return 0, newArgumentError("max_fee_satoshis is %d, expected at least 1", *f.MaxFee)
	}
	return *f.MaxFee, nil
}

type signRequest struct {
	vaultRequest
	messageFields
	RequestID requestIDField `json:"request_id"`
}

func (c *call) signMessage(r *signRequest) (*client.Signature, error) {
	if err := requireKey(c.SpendingKey, "--spending-key"); err != nil {
		return nil, err
	}
	options := client.SignOptions{Path: r.Path, Taproot: r.Taproot, MerkleRoot: r.MerkleRoot, RequestID: r.RequestID,
		OnStart: c.extendTimeout}
	switch {
	case (r.Message == nil) == (r.Digest == nil):
		return nil, newArgumentError("expected either message, for a Schnorr key, or digest, for an ECDSA key")
	case r.Digest != nil:
		return c.Client.SignDigest(c.ctx, r.VaultID, r.Digest, c.SpendingKey, options)
	}
	return c.Client.Sign(c.ctx, r.VaultID, r.Message, c.SpendingKey, options)
}

type createPSBTRequest struct {
	networkRequest
	Deposits    []hexField     `json:"deposits"`
	Payments    []paymentField `json:"payments"`
	FeeRate     float64        `json:"fee_rate"`
	ChangeIndex uint32         `json:"change_index"`
	ScanCount   uint32         `json:"scan_count"`
}

func (c *call) createPSBT(r *createPSBTRequest) (map[string]any, error) {
	key, err := c.Client.GetExtendedKey(c.ctx, r.VaultID)
	if err != nil {
		return nil, err
	}
	withdrawal := &client.Withdrawal{FeeRate: r.FeeRate, ChangeIndex: r.ChangeIndex,
		ScanCount: cmp.Or(r.ScanCount, bitcoin.DefaultScanCount)}
	for _, payment := range r.Payments {
		withdrawal.Payments = append(withdrawal.Payments, client.Payment(payment))
	}
	for _, deposit := range r.Deposits {
		withdrawal.Deposits = append(withdrawal.Deposits, deposit)
	}
	psbt, review, err := key.CreatePSBT(c.ctx, r.Network, withdrawal)
	return map[string]any{"psbt": psbt, "review": review}, err
}

type signPSBTRequest struct {
	networkRequest
	psbtFields
	RequestID requestIDField `json:"request_id"`
}

func (c *call) signPSBT(r *signPSBTRequest) (*client.SignedPSBT, error) {
	maxFee, err := r.getMaxFee()
	if err := cmp.Or(requireKey(c.SpendingKey, "--spending-key"), err); err != nil {
		return nil, err
	}
	return c.Client.SignPSBT(c.ctx, r.VaultID, []byte(r.PSBT), c.SpendingKey,
		client.PSBTOptions{Network: r.Network, MaxFee: maxFee, RequestID: r.RequestID, OnStart: c.extendTimeout,
			OnProgress: c.restartTimeout})
}

type createRequestRequest struct {
	vaultRequest
	messageFields
	psbtFields
	LifetimeSeconds *uint32 `json:"expires_in_s"`
}

func (c *call) createSignatureRequest(r *createRequestRequest) (json.RawMessage, error) {
	maxFee, err := r.getMaxFee()
	content := client.RequestContent{Message: r.Message, Digest: r.Digest, Path: r.Path, Taproot: r.Taproot,
		MerkleRoot: r.MerkleRoot, MaxFee: maxFee}
	switch {
	case err != nil:
		return nil, err
	case countTrue(r.Message != nil, r.Digest != nil, r.PSBT != "") != 1:
		return nil, newArgumentError("expected exactly one of message, digest and psbt")
	case r.PSBT == "" && r.MaxFee != nil:
		return nil, newArgumentError("max_fee_satoshis needs psbt")
	case r.PSBT != "" && (r.Path != "" || r.Taproot || r.MerkleRoot != nil):
		return nil, newArgumentError("psbt excludes path, taproot and merkle_root, because its inputs name their keys")
	case r.LifetimeSeconds != nil && *r.LifetimeSeconds == 0:
		return nil, newArgumentError("expires_in_s is 0, expected at least 1")
	case r.LifetimeSeconds != nil:
		content.Lifetime = time.Duration(*r.LifetimeSeconds) * time.Second
	}
	if r.PSBT != "" {
		content.PSBT = []byte(r.PSBT)
	}
	created, err := c.Client.CreateSignatureRequest(c.ctx, r.VaultID, content)
	if err != nil {
		return nil, err
	}
	return created.Encode(), nil
}

type reviewRequest struct {
	// Request has the content of a request file.
	Request json.RawMessage `json:"request"`
	Network string          `json:"network"`
}

func (c *call) verifyRequest(r *reviewRequest) (*client.SignatureRequest, *client.RequestReview, error) {
	parsed, err := client.ParseSignatureRequest(r.Request)
	if err == nil {
		err = c.Client.VerifySignatureRequest(c.ctx, parsed)
	}
	if err != nil {
		return nil, nil, err
	}
	review, err := parsed.Review(r.Network)
	return parsed, review, err
}

func (c *call) reviewSignatureRequest(r *reviewRequest) (*client.RequestReview, error) {
	_, review, err := c.verifyRequest(r)
	return review, err
}

type approveRequest struct {
	Request json.RawMessage `json:"request"`
	// Digest is that of the review on which the caller has decided.
	Digest hexField `json:"request_digest"`
}

func (c *call) approveSignatureRequest(r *approveRequest) (json.RawMessage, error) {
	if err := requireKey(c.ApproverKey, "--approver-key"); err != nil {
		return nil, err
	}
	parsed, review, err := c.verifyRequest(&reviewRequest{Request: r.Request})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(review.Digest, r.Digest) {
		return nil, newArgumentError("request_digest is not the one that ReviewSignatureRequest returns for this request")
	}
	approver, _ := identity.BindCommandSigner(c.ctx, c.ApproverKey)
	if err := parsed.Approve(approver); err != nil {
		return nil, err
	}
	return parsed.Encode(), nil
}

type submitRequest struct {
	// Requests holds copies of one request, with different approvals.
	Requests  []json.RawMessage `json:"requests"`
	Network   string            `json:"network"`
	RequestID requestIDField    `json:"request_id"`
}

func (r *submitRequest) mergeCopies() (merged *client.SignatureRequest, _ error) {
	const maxCopyCount = 16 // A policy has no more approvers.
	if count := len(r.Requests); count == 0 || count > maxCopyCount {
		return nil, newArgumentError("requests has %d elements, expected 1 to %d", count, maxCopyCount)
	}
	for index, content := range r.Requests {
		parsed, err := client.ParseSignatureRequest(content)
		if index == 0 {
			merged = parsed
		} else if err == nil {
			err = merged.AddApprovals(parsed)
		}
		if err != nil {
			return nil, fmt.Errorf("requests[%d]: %w", index, err)
		}
	}
	return merged, nil
}

// submitSignatureRequest returns the response of Sign or of SignPSBT.
func (c *call) submitSignatureRequest(r *submitRequest) (any, error) {
	merged, err := r.mergeCopies()
	if err := cmp.Or(requireKey(c.SpendingKey, "--spending-key"), err); err != nil {
		return nil, err
	}
	signed, err := c.Client.SubmitSignatureRequest(c.ctx, merged, c.SpendingKey,
		client.PSBTOptions{Network: r.Network, RequestID: r.RequestID, OnStart: c.extendTimeout,
			OnProgress: c.restartTimeout})
	if err != nil {
		return nil, err
	} else if signed.PSBT != nil {
		return signed.PSBT, nil
	}
	return signed.Signature, nil
}
