package client

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Curve names.
const (
	Ed25519   = "ed25519"
	Secp256k1 = "secp256k1"
)

// Scheme names. A key signs only by the scheme with which it was created.
const (
	// Schnorr is RFC 8032 on Ed25519, and BIP 340 on Secp256k1.
	Schnorr = "schnorr"
	// ECDSA is for Ethereum, Tron and pre-Taproot Bitcoin, on Secp256k1. Only models have reviewed its threshold
	// protocol, which needs an external audit before it holds funds.
	ECDSA = "ecdsa"
)

// Hex is a byte string that prints and marshals as hexadecimal.
type Hex = wire.Hex

// Key is one generation of a vault's threshold key. Points have RFC 9591 encodings.
type Key struct {
	VaultID   string `json:"vault_id"`
	Curve     string `json:"curve"`
	Scheme    string `json:"scheme"`
	PublicKey Hex    `json:"public_key"`
	// Threshold is the number of shares that determine the private key.
	Threshold int `json:"threshold"`
	// Committee lists operator names. The member at index i holds share index i+1.
	Committee []string `json:"committee"`
	// Qualified lists the indices of the qualified dealers. After a reshare they refer to the previous committee.
	Qualified []int `json:"qualified"`
	// Commitments has Threshold points, constant term first, offset included.
	Commitments []Hex `json:"commitments"`
	// LedgerIndex is the index of the entry that recorded this generation.
	LedgerIndex uint64 `json:"ledger_index"`
	// Generation is 0 for the issued key; each reshare adds 1.
	Generation uint32 `json:"generation"`
	SessionID  string `json:"session_id"`
	// Disputed reports whether that session needed the referee's complaint and justification rounds.
	Disputed bool `json:"disputed"`
	// Pinned reports whether the holders verify the tenant's credential chain themselves, instead of trusting the referee.
	Pinned bool `json:"pinned"`
	// State is StateOpen, StateClosing or StateClosed. Two replicas confirm it in GetKey and ListKeys.
	State string `json:"state"`
}

// cloneKey returns a deep copy, so that a caller cannot modify the cache.
func cloneKey(key *Key) *Key {
	clone := *key
	clone.PublicKey = bytes.Clone(key.PublicKey)
	clone.Committee = slices.Clone(key.Committee)
	clone.Qualified = slices.Clone(key.Qualified)
	clone.Commitments = make([]Hex, len(key.Commitments))
	points := slices.Concat(key.Commitments...)
	for index, point := range key.Commitments {
		clone.Commitments[index], points = points[:len(point):len(point)], points[len(point):]
	}
	return &clone
}

// convertKey decodes a key that the referee sent without a certificate.
func convertKey(message *keyforgev1.Key) (*Key, error) {
	if message == nil {
		return nil, newVerificationError("the response has no key")
	}
	key := &Key{
		VaultID:     message.GetVaultId(),
		Curve:       message.GetCurve(),
		Scheme:      cmp.Or(message.GetScheme(), Schnorr),
		Threshold:   int(message.GetThreshold()),
		Committee:   message.GetCommittee(),
		Commitments: make([]Hex, len(message.GetCommitments())),
		LedgerIndex: message.GetLedgerIndex(),
		Generation:  message.GetGeneration(),
		SessionID:   message.GetSessionId(),
		Disputed:    message.GetDisputed(),
		Pinned:      message.GetPinned(),
	}
	for _, index := range message.GetQualified() {
		key.Qualified = append(key.Qualified, int(index))
	}
	err := key.PublicKey.UnmarshalText([]byte(message.GetPublicKey()))
	for index, point := range message.GetCommitments() {
		err = errors.Join(err, key.Commitments[index].UnmarshalText([]byte(point)))
	}
	if err != nil {
		return nil, newVerificationError("key of vault %q: %w", key.VaultID, err)
	}
	return key, nil
}

// convertVerifiedKey returns the key of certificate, without its committee.
func convertVerifiedKey(verified *validity.Key, certificate *keyforgev1.KeyCertificate) (*Key, error) {
	session, keyRecord := verified.GetSession(), verified.GetRecord()
	commitments, err := session.ListPublicCommitments(keyRecord)
	return &Key{
		VaultID:     certificate.GetVaultId(),
		Curve:       session.Curve.String(),
		Scheme:      session.Scheme.String(),
		PublicKey:   bytes.Clone(keyRecord.PublicKey),
		Threshold:   int(session.Threshold),
		Qualified:   keyRecord.GetQualified().ListIndices(),
		Commitments: commitments,
		LedgerIndex: certificate.GetLedgerIndex(),
		Generation:  session.Generation,
		SessionID:   session.SessionID.String(),
		Disputed:    keyRecord.Dispute != nil,
		Pinned:      session.Pin != protocol.Digest{},
	}, err
}
