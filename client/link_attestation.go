package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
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
	return "the referee reports the new link as active, but " + e.describeTally() + "; three compromised replicas could " +
		"still have a replaced spending key sign, under its earlier approvers; repeat the request until it succeeds, and " +
		"tell the administrators if it does not; after a last resort, name the approvers again with another new key"
}

func (e *UnattestedLinkError) describeTally() string {
	if e.Cause != nil {
		return fmt.Sprintf("no attestations were returned (%v)", e.Cause)
	}
	names := strings.Join(e.Operators[:min(len(e.Operators), maxNamedOperatorCount)], ", ")
	if len(e.Operators) > maxNamedOperatorCount {
		names += ", ..."
	}
	return fmt.Sprintf("%d operators have attested it and %d have not (%s), expected at least %d and at most %d",
		e.AttestedCount, len(e.Operators), names, e.minAttestedCount, e.maxUnattestedCount)
}

func (*UnattestedLinkError) Unwrap() error { return ErrIncomplete }

// AttestLink succeeds once so many operators have attested the link in status that no committee can sign under an
// earlier one. The result is the latest status with the same spending key and approvers.
func (c *Client) AttestLink(ctx context.Context, status *SpendingKeyStatus) (*SpendingKeyStatus, error) {
	return c.checkReportedLink(ctx, status, true)
}

// ConfirmLink is the check with which ReplaceSpendingKey and EnrollApprovers end, and which EnrollCredentials omits.
// With approvers it is AttestLink. Any other link needs only as many attestations as a signature needs holders,
// so that offline operators do not fail the response to a leak. If AttestLink would fail, slog.Default logs that.
func (c *Client) ConfirmLink(ctx context.Context, status *SpendingKeyStatus) (*SpendingKeyStatus, error) {
	return c.checkReportedLink(ctx, status, false)
}

func (c *Client) checkReportedLink(
	ctx context.Context, status *SpendingKeyStatus, needsWholePool bool,
) (*SpendingKeyStatus, error) {
	if status.GetLinkSequence() == 0 {
		return status, nil
	}
	recoveryKey, _ := hex.DecodeString(status.GetRecoveryKey()) // selectChain refuses a malformed one.
	trusted, err := c.selectChain(status, recoveryKey)
	if err != nil {
		return nil, err
	}
	return c.waitForAttestations(ctx, trusted, status, needsWholePool)
}

// waitForAttestations returns the latest status once the operators have attested its link, whose key and policy are
// those of status. It tries each replica once, because one can omit attestations. A link with approvers always needs
// the whole pool.
func (c *Client) waitForAttestations(
	ctx context.Context, trusted *TrustedChain, status *SpendingKeyStatus, needsWholePool bool,
) (*SpendingKeyStatus, error) {
	if err := trusted.checkBinding(status); err != nil {
		return nil, err
	}
	var unattested *UnattestedLinkError
	needsWholePool = needsWholePool || status.GetApprovalPolicy() != nil
	for range c.replicas.links {
		link := convertHighestLink(status)
		if link.Sequence == 0 { // Link 0 replaces nothing.
			return status, nil
		}
		err := c.requestAttestations(ctx, trusted.getRoot(), &link)
		if err == nil {
			return status, nil
		}
		if counted, isCounted := errors.AsType[*UnattestedLinkError](err); isCounted {
			// Fewer operators lack a hidden link with approvers, or lie about it.
			if unattested = counted; !needsWholePool && counted.AttestedCount >= counted.minAttestedCount {
				logUnattestedLink(counted)
				return status, nil
			}
		} else if unattested == nil {
			unattested = &UnattestedLinkError{Cause: err}
		}
		latest, err := c.readSpendingKey(ctx)
		if err != nil {
			return status, unattested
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

func logUnattestedLink(unattested *UnattestedLinkError) {
	slog.Warn("the Keyforge spending key is replaced, but three compromised replicas could hide that from some holders; "+
		"repeat the request later", "attestations", unattested.describeTally())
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
		claims[index].Admission, claims[index].IsRetiring = attestation.GetAdmission(), attestation.GetIsRetiring()
		copy(claims[index].Signature[:], attestation.GetSignature())
	}
	genesis := authority.Genesis
	tally := validity.TallyAttestations(authority, func(poolDigest protocol.Digest) protocol.Digest {
		return link.ComputeAttestationDigest(root.ComputeDigest(genesis.ClusterID), protocol.ComputeTreeRoot(nonce, proof),
			poolDigest)
	}, claims, response.GetRemovals())
	if tally.IsSufficient(genesis) {
		return nil
	}
	return &UnattestedLinkError{Operators: tally.Unattested, AttestedCount: tally.AttestedCount,
		maxUnattestedCount: genesis.GetMaxUnattestedCount(), minAttestedCount: int(genesis.Threshold)}
}
