package client

import (
	"bytes"
	"cmp"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/chain/bitcoin"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	// MaxRequestLifetime is the longest time in which a SignatureRequest can be approved and submitted.
	MaxRequestLifetime = protocol.MaxApprovalLifetime
	// MaxRequestFileSize limits the argument of ParseSignatureRequest, in bytes.
	MaxRequestFileSize = bitcoin.MaxFileSize

	requestFormat = "keyforge-signature-request/1"
	// maxFileApprovalCount also covers the approvals of keys that are not approvers.
	maxFileApprovalCount = 4 * protocol.MaxApproverCount
)

// requestFile is the JSON form of a SignatureRequest. Nothing in it is trusted.
type requestFile struct {
	Format    string             `json:"format"`
	ClusterID protocol.ClusterID `json:"cluster_id"`
	VaultID   string             `json:"vault_id"`
	Curve     string             `json:"curve"`
	Scheme    string             `json:"scheme"`
	PublicKey Hex                `json:"public_key"`
	// ChainCode is set with Path or PSBT.
	ChainCode Hex `json:"chain_code,omitempty"`
	// Message is the digest of an ECDSA key. PSBT replaces it and the next three fields.
	Message    Hex             `json:"message,omitempty"`
	Path       string          `json:"path,omitempty"`
	Taproot    bool            `json:"taproot,omitempty"`
	MerkleRoot Hex             `json:"merkle_root,omitempty"`
	PSBT       string          `json:"psbt,omitempty"`
	Salt       protocol.Digest `json:"salt"`
	Expiry     time.Time       `json:"expiry"`
	// CredentialChain, if set, encodes the link whose policy epoch the approvals name. The recovery key's signature keeps
	// the author from naming a future epoch, in which a removed approver may have returned.
	CredentialChain Hex `json:"credential_chain,omitempty"`
	// Approvers lists the tenant's approvers when a client last read them. No approval covers it, and no holder reads it.
	Approvers []Hex          `json:"approvers"`
	Approvals []fileApproval `json:"approvals"`
}

type fileApproval struct {
	Key       Hex `json:"key"`
	Signature Hex `json:"signature"`
}

// SignatureRequest is a message or a PSBT with the approvals that it has collected. It holds no private key, but it
// reveals the vault's addresses. Its methods need no network, and are not safe for concurrent use.
type SignatureRequest struct {
	file requestFile
	// isVerified is set once a client has confirmed the file's vault ID and chain code.
	isVerified bool
	// plan is the latest result of getPlan.
	plan *requestPlan
}

// requestPlan holds what a request's approvers allow, which is computed from the same values as its review.
type requestPlan struct {
	jobs []*signingJob
	// psbt is nil for a message.
	psbt *psbtPlan
	// digest is what each approver signs.
	digest protocol.Digest
	// network and isVerified affect only the review.
	network    string
	isVerified bool
}

// ParseSignatureRequest is the inverse of Encode. It verifies each approval, but not whether its key is an approver.
func ParseSignatureRequest(content []byte) (*SignatureRequest, error) {
	r := new(SignatureRequest)
	if len(content) > MaxRequestFileSize {
		return nil, newArgumentError(fmt.Errorf("the request has %d bytes, expected at most %d", len(content),
			MaxRequestFileSize))
	}
	if err := wire.DecodeJSON(fileio.DecodeText(content), &r.file); err != nil || r.file.Format != requestFormat {
		return nil, newArgumentError(fmt.Errorf("expected a request as `keyforge sign --output` writes it: %.200w",
			cmp.Or(err, errors.New("its format is not "+requestFormat))))
	}
	if _, err := r.file.Expiry.MarshalText(); err != nil { // The decoder accepts more than RFC 3339.
		return nil, newArgumentError(fmt.Errorf("the request's expiry is not an RFC 3339 time: %w", err))
	}
	if count := len(r.file.Approvals); count > maxFileApprovalCount {
		return nil, newArgumentError(fmt.Errorf("the request has %d approvals, expected at most %d", count,
			maxFileApprovalCount))
	}
	plan, err := r.getAnyPlan()
	if err != nil {
		return nil, err
	}
	approvals := r.listSignatures()
	r.file.Approvals = nil
	for _, signed := range approvals {
		if signed.VerifyDigest(plan.digest) != nil {
			return nil, newArgumentError(fmt.Errorf("the approval of key %.65x is invalid; the request has changed since",
				signed.Key))
		}
		if err := r.addSignature(signed); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// Encode returns the request as a JSON file.
func (r *SignatureRequest) Encode() []byte {
	content, _ := json.MarshalIndent(r.file, "", "  ") // Only Expiry could fail, which the parser has encoded.
	return append(content, '\n')
}

// HasPSBT reports whether the request is for a PSBT instead of a message.
func (r *SignatureRequest) HasPSBT() bool { return r.file.PSBT != "" }

func (r *SignatureRequest) getExpiry() uint64 { return uint64(max(r.file.Expiry.UnixMilli(), 0)) }

// getPlan is buildPlan with a cache, so the caller must not modify the result.
func (r *SignatureRequest) getPlan(network string) (*requestPlan, error) {
	if r.plan == nil || r.plan.network != network || r.plan.isVerified != r.isVerified {
		plan, err := r.buildPlan(network)
		if err != nil {
			return nil, err
		}
		r.plan = plan
	}
	return r.plan, nil
}

// getAnyPlan is getPlan for a caller that needs no review.
func (r *SignatureRequest) getAnyPlan() (*requestPlan, error) {
	if r.plan != nil {
		return r.plan, nil
	}
	return r.getPlan(Mainnet)
}

func (r *SignatureRequest) buildPlan(network string) (*requestPlan, error) {
	f, plan := &r.file, &requestPlan{network: network, isVerified: r.isVerified}
	if err := plan.addJobs(f, network, r.isVerified); err != nil {
		return nil, newArgumentError(fmt.Errorf("invalid request: %w", err))
	}
	leaves := make([]protocol.Digest, len(plan.jobs))
	for offset, job := range plan.jobs {
		job.setSalt(deriveInputDigest("input-salt", f.Salt[:], offset))
		leaves[offset] = job.authorization.ComputeApprovalLeaf()
	}
	chain, err := f.decodeChain()
	if err != nil {
		return nil, newArgumentError(fmt.Errorf("invalid request: credential_chain: %w", err))
	}
	_, proofs := protocol.BuildApprovalTree(leaves)
	for offset, job := range plan.jobs {
		job.approvals = &protocol.SpendingApprovals{Expiry: r.getExpiry(), Proof: proofs[offset],
			PolicyEpoch: uint32(new(chain.GetHighestLink()).GetPolicyEpoch())}
	}
	first := plan.jobs[0]
	plan.digest = first.approvals.ComputeDigest(f.ClusterID, chain.Root.RecoveryKey, &first.authorization)
	return plan, nil
}

// decodeChain returns the verified CredentialChain, or the zero chain.
func (f *requestFile) decodeChain() (chain protocol.CredentialChain, err error) {
	if len(f.CredentialChain) > 0 {
		err = wire.Decode(f.CredentialChain, &chain)
	}
	return chain, cmp.Or(err, chain.VerifyLink(f.ClusterID))
}

func (p *requestPlan) addJobs(f *requestFile, network string, isVerified bool) error {
	keyType, typeErr := protocol.ParseKeyType(f.Curve, f.Scheme)
	path, pathErr := bip32.ParsePath(f.Path)
	if err := cmp.Or(typeErr, pathErr, protocol.ValidateVaultID(f.VaultID),
		protocol.ValidateMessage(f.Message)); err != nil {
		return err
	}
	key := &ExtendedKey{Key: &Key{VaultID: f.VaultID, Curve: keyType.Curve.String(), Scheme: keyType.Scheme.String(),
		PublicKey: f.PublicKey}}
	copy(key.ChainCode[:], f.ChainCode)
	switch needsChainCode := f.PSBT != "" || len(path) > 0; {
	case needsChainCode && len(f.ChainCode) != bip32.ChainCodeSize:
		return fmt.Errorf("chain_code has %d bytes, expected %d", len(f.ChainCode), bip32.ChainCodeSize)
	case f.PSBT == "":
		job, err := newSigningJob(key, signingInput{message: f.Message, scheme: keyType.Scheme, path: path,
			isTaproot: f.Taproot, merkleRoot: f.MerkleRoot})
		p.jobs = []*signingJob{job}
		return err
	case len(f.Message) > 0 || f.Path != "" || f.Taproot || len(f.MerkleRoot) > 0:
		return errors.New("it has both a PSBT and the fields of a message")
	}
	psbt, psbtErr := bitcoin.ParsePSBT([]byte(f.PSBT))
	wallet, err := key.newWallet(network)
	if err := cmp.Or(psbtErr, err); err != nil {
		return err
	}
	wallet.IsChainCodeUnverified = !isVerified
	if p.psbt, err = newPSBTPlan(key, wallet, psbt); err == nil {
		p.jobs = p.psbt.jobs
	}
	return err
}

func (r *SignatureRequest) listSignatures() (signatures []protocol.SpendingSignature) {
	for _, approval := range r.file.Approvals {
		signatures = append(signatures, protocol.SpendingSignature{Key: []byte(approval.Key), Value: approval.Signature})
	}
	return signatures
}

// addSignature keeps one verified approval of each key, and no more than ParseSignatureRequest accepts.
func (r *SignatureRequest) addSignature(signed protocol.SpendingSignature) error {
	if slices.ContainsFunc(r.file.Approvals, func(a fileApproval) bool { return bytes.Equal(a.Key, signed.Key) }) {
		return nil
	} else if len(r.file.Approvals) == maxFileApprovalCount {
		return newArgumentError(fmt.Errorf("the request already has %d approvals, which is the limit", maxFileApprovalCount))
	}
	r.file.Approvals = append(r.file.Approvals, fileApproval{Hex(signed.Key), signed.Value})
	return nil
}

// CheckExpiry returns an error unless the request can be approved and submitted now. It refuses a distant expiry, with
// which an approval would become usable long after its approver has forgotten it.
func (r *SignatureRequest) CheckExpiry() error {
	expiry, now := r.file.Expiry.UTC(), time.Now().UTC()
	switch {
	case !expiry.After(now):
		return newConflictError("the request expired at %s; create a new one", expiry.Format(time.RFC3339))
	case expiry.After(now.Add(MaxRequestLifetime + maxClockLag)):
		return newArgumentError(fmt.Errorf("the request expires at %s, more than %v after this machine's time, %s",
			expiry.Format(time.RFC3339), MaxRequestLifetime, now.Format(time.RFC3339)))
	}
	return nil
}

// CheckApprover fails with ErrConflict unless publicKey is among the approvers that the tenant had at the request's
// creation, or at its latest VerifySignatureRequest.
func (r *SignatureRequest) CheckApprover(publicKey crypto.PublicKey) error {
	key, err := protocol.NewSpendingKey(publicKey)
	switch {
	case err != nil:
		return newArgumentError(err)
	case slices.ContainsFunc(r.file.Approvers, func(approver Hex) bool { return bytes.Equal(approver, key) }):
		return nil
	case r.isVerified:
		return newConflictError("key %x is not an approver; `keyforge spending-key status` lists the approvers", key)
	}
	return newConflictError("key %x is not an approver that the request lists; if it has become one since, approve with "+
		"a profile, or ask for a new request", key)
}

// Approve adds the approval of an Ed25519 or P-256 key, which signs one 32-byte digest. Call Review first. Until the
// request expires, the approval allows one submission of exactly its signatures. Only the key's removal withdraws it.
// The key must pass CheckApprover.
func (r *SignatureRequest) Approve(approver crypto.Signer) error {
	plan, err := r.getAnyPlan()
	if err := cmp.Or(err, r.CheckExpiry(), r.CheckApprover(approver.Public())); err != nil {
		return err
	}
	signed, err := protocol.NewSpendingSignature(approver, plan.digest)
	if err != nil {
		return err
	}
	return r.addSignature(signed)
}

// AddApprovals copies the approvals of another copy of the same request.
func (r *SignatureRequest) AddApprovals(other *SignatureRequest) error {
	plan, err := r.getAnyPlan()
	otherPlan, otherErr := other.getAnyPlan()
	if err := cmp.Or(err, otherErr); err != nil {
		return err
	}
	if plan.digest != otherPlan.digest {
		return newArgumentError(fmt.Errorf("it is request %s, expected a copy of request %s", otherPlan.digest, plan.digest))
	}
	for _, signed := range other.listSignatures() {
		if err := r.addSignature(signed); err != nil {
			return err
		}
	}
	return nil
}
