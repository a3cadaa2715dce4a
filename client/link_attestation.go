package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// maxNamedOperatorCount limits the names in the text of an UnattestedLinkError.
const maxNamedOperatorCount = 32

// UnattestedLinkError means that the referee reports the requested spending key and approvers, but too few operators
// have signed that this is the highest link that they store. It wraps ErrIncomplete.
type UnattestedLinkError struct {
	// Operators holds the sorted names of those without a valid attestation. It is empty if Cause is set.
	Operators []string
	// AttestedCount is the number of the other operators.
	AttestedCount int
	// Cause is the reason why no replica has returned attestations.
	Cause error

	maxUnattestedCount, minAttestedCount int
}

func (e *UnattestedLinkError) Error() string {
	detail := fmt.Sprintf("no attestations were returned (%v)", e.Cause)
	if e.Cause == nil {
		names := strings.Join(e.Operators[:min(len(e.Operators), maxNamedOperatorCount)], ", ")
		if len(e.Operators) > maxNamedOperatorCount {
			names += ", ..."
		}
		detail = fmt.Sprintf("%d operators have attested it and %d have not (%s), expected at least %d and at most %d",
			e.AttestedCount, len(e.Operators), names, e.minAttestedCount, e.maxUnattestedCount)
	}
	return "the referee reports the new link as active, but " + detail + "; three compromised replicas could still have " +
		"a replaced spending key sign, under its earlier approvers; repeat the request until it succeeds, and tell the " +
		"administrators if it does not"
}

func (*UnattestedLinkError) Unwrap() error { return ErrIncomplete }

// AttestLink succeeds once so many operators have attested the link in status that no committee can sign under an
// earlier one. ReplaceSpendingKey and EnrollApprovers end with that check, and EnrollCredentials omits it. The result
// is the latest status with the same spending key and approvers.
func (c *Client) AttestLink(ctx context.Context, status *SpendingKeyStatus) (*SpendingKeyStatus, error) {
	if status.GetLinkSequence() == 0 {
		return status, nil
	}
	recoveryKey, _ := hex.DecodeString(status.GetRecoveryKey()) // selectChain refuses a malformed one.
	trusted, err := c.selectChain(status, recoveryKey)
	if err != nil {
		return nil, err
	}
	return c.waitForAttestations(ctx, trusted.getRoot(), status)
}

// waitForAttestations returns the latest status once the operators have attested its link, whose key and policy are
// those of status. It tries each replica once, because one can omit attestations.
func (c *Client) waitForAttestations(
	ctx context.Context, root *protocol.ChainRoot, status *SpendingKeyStatus,
) (*SpendingKeyStatus, error) {
	var unattested *UnattestedLinkError
	for range c.replicas.links {
		link := convertHighestLink(status)
		if link.Sequence == 0 { // Link 0 replaces nothing.
			return status, nil
		}
		err := c.requestAttestations(ctx, root, &link)
		if err == nil {
			return status, nil
		}
		if counted, isCounted := errors.AsType[*UnattestedLinkError](err); isCounted {
			unattested = counted
		} else if unattested == nil {
			unattested = &UnattestedLinkError{Cause: err}
		}
		latest, err := c.readSpendingKey(ctx)
		if err != nil {
			break
		}
		if latest.GetLinkSequence() > link.Sequence {
			if !showsLink(latest, &link) {
				return nil, newSupersededLinkError(latest)
			}
			status = latest
		}
	}
	return status, unattested
}

// requestAttestations fails over to another replica unless the result is nil.
func (c *Client) requestAttestations(ctx context.Context, root *protocol.ChainRoot, link *protocol.ChainLink) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var nonce protocol.Digest
	rand.Read(nonce[:])
	var replicaIndex int32
	response, err := repeatAttempts(ctx, c.replicas, func() (response *keyforgev1.AttestLinkResponse, _ int32, err error) {
		response, replicaIndex, err = callReplica(c.replicas, choosePreferred,
			func(service serviceClient) (*keyforgev1.AttestLinkResponse, error) {
				return service.AttestLink(ctx, &keyforgev1.AttestLinkRequest{Nonce: nonce[:]})
			})
		return response, replicaIndex, err
	})
	if err == nil {
		err = verifyAttestations(c.authority.GetAuthority(), root, link, nonce, response)
	}
	if err != nil {
		c.replicas.failOver(replicaIndex)
	}
	return err
}

func verifyAttestations(
	authority *protocol.Authority, root *protocol.ChainRoot, link *protocol.ChainLink, nonce protocol.Digest,
	response *keyforgev1.AttestLinkResponse,
) error {
	proof := make([]protocol.Digest, len(response.GetNonceProof()))
	for index, sibling := range response.GetNonceProof() {
		copy(proof[index][:], sibling)
	}
	claims := make([]validity.AttestationClaim, len(response.GetAttestations()))
	for index, attestation := range response.GetAttestations() {
		claims[index].Admission = attestation.GetAdmission()
		copy(claims[index].Signature[:], attestation.GetSignature())
	}
	genesis := authority.Genesis
	digest := link.ComputeAttestationDigest(root.ComputeDigest(genesis.ClusterID), protocol.ComputeTreeRoot(nonce, proof))
	tally := validity.TallyAttestations(authority, digest, claims, response.GetRemovals())
	if tally.IsSufficient(genesis) {
		return nil
	}
	return &UnattestedLinkError{Operators: tally.Unattested, AttestedCount: tally.AttestedCount,
		maxUnattestedCount: genesis.GetMaxUnattestedCount(), minAttestedCount: int(genesis.Threshold)}
}
