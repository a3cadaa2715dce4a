package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CheckKey asks the vault's current committee to prove possession of its shares. The client verifies each proof against
// the certified key and a nonce of its own, and takes ejections from two replicas. So one replica can withhold a proof,
// but cannot make a key look usable.
func (c *Client) CheckKey(ctx context.Context, vaultID string) (*keyforgev1.CheckKeyResponse, error) {
	key, err := c.GetKey(ctx, vaultID)
	if err != nil {
		return nil, err
	}
	ejectedNames, err := c.listEjectedOperators(ctx)
	if err != nil {
		return nil, err
	}
	request := &keyforgev1.CheckKeyRequest{VaultId: vaultID, Nonce: []byte(rand.Text())}
	requestCheck := func(service serviceClient) (*keyforgev1.CheckKeyResponse, error) {
		response, err := service.CheckKey(ctx, request)
		if err != nil || request.Nonce == nil {
			return response, err
		}
		if response.GetGeneration() > key.Generation { // A reshare has ended meanwhile.
			latest, err := c.GetKey(ctx, vaultID)
			if err != nil {
				return nil, err
			}
			key = latest
		}
		return response, verifyKeyCheck(key, request.GetNonce(), response)
	}
	response, err := invokeWithRetry(ctx, c.replicas, requestCheck)
	if errors.Is(err, ErrInvalidArgument) && c.mayRunPreviousRelease(ctx) {
		request.Nonce = nil
		response, err = invokeWithRetry(ctx, c.replicas, requestCheck)
	}
	if err == nil {
		summarizeKeyCheck(response, ejectedNames)
	}
	return checkResponse(ctx, c, response, err)
}

// mayRunPreviousRelease reports whether two replicas have a protocol version of release 0.5.0, which refuses a nonce.
// An upgrade replaces the clients first.
func (c *Client) mayRunPreviousRelease(ctx context.Context) bool {
	isPrevious, err := readAgreed(ctx, c, "protocol version", func(ctx context.Context, service serviceClient) (*bool,
		error) {
		status, err := service.GetStatus(ctx, &keyforgev1.GetStatusRequest{Local: true})
		return new(status.GetProtocolVersion() < uint32(protocol.Version7)), err
	}, func(a, b *bool) bool { return *a == *b })
	return err == nil && *isPrevious
}

// verifyKeyCheck requires that response describes key, and has a valid proof for each holder that it counts.
func verifyKeyCheck(key *Key, nonce []byte, response *keyforgev1.CheckKeyResponse) error {
	if response.GetVaultId() != key.VaultID || response.GetGeneration() != key.Generation ||
		int(response.GetThreshold()) != key.Threshold || len(response.GetHolders()) != len(key.Committee) {
		return newVerificationError("the key check describes generation %d of vault %q with threshold %d of %d, expected "+
			"generation %d of %q with %d of %d", response.GetGeneration(), response.GetVaultId(), response.GetThreshold(),
			len(response.GetHolders()), key.Generation, key.VaultID, key.Threshold, len(key.Committee))
	}
	curve, commitments, err := decodeCommitments(key)
	challenge := &message.PossessionChallenge{Nonce: message.DeriveCheckNonce(response.GetSalt(), nonce),
		PublicKey: key.PublicKey}
	if err := errors.Join(err, challenge.SessionID.UnmarshalText([]byte(key.SessionID))); err != nil {
		return newVerificationError("key of vault %q: %w", key.VaultID, err)
	}
	for offset, holder := range response.GetHolders() {
		if int(holder.GetIndex()) != offset+1 || holder.GetOperator() != key.Committee[offset] {
			return newVerificationError("the key check has holder %d, %q, expected holder %d, %q", holder.GetIndex(),
				holder.GetOperator(), offset+1, key.Committee[offset])
		}
		var proof message.PossessionProof
		if holder.GetResult() == keyforgev1.HolderResult_HOLDER_RESULT_PROVED &&
			(wire.Decode(holder.GetProof(), &proof) != nil ||
				!challenge.VerifyProof(curve, commitments, protocol.Index(offset+1), &proof)) {
			return newVerificationError("the key check has no valid proof of %q for this request", holder.GetOperator())
		}
	}
	return nil
}

func decodeCommitments(key *Key) (group.Group, vss.Commitments, error) {
	id, err := group.ParseID(key.Curve)
	if err != nil {
		return nil, nil, err
	}
	curve, err := group.Get(id)
	if err != nil {
		return nil, nil, err
	}
	commitments := make(vss.Commitments, len(key.Commitments))
	for index, encoded := range key.Commitments {
		if commitments[index], err = curve.DecodePublicPoint(encoded); err != nil {
			return nil, nil, err
		}
	}
	return curve, commitments, nil
}

// summarizeKeyCheck marks the ejected holders, counts the others' proofs, and removes what only the verification needs.
func summarizeKeyCheck(response *keyforgev1.CheckKeyResponse, ejectedNames []string) {
	response.ProvedCount, response.Salt = 0, nil
	for _, holder := range response.GetHolders() {
		if holder.Proof = nil; slices.Contains(ejectedNames, holder.GetOperator()) {
			holder.Result = keyforgev1.HolderResult_HOLDER_RESULT_EJECTED
		} else if holder.GetResult() == keyforgev1.HolderResult_HOLDER_RESULT_PROVED {
			response.ProvedCount++
		}
	}
}
