package cluster

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const proposalFormatVersion = 1

// Proposal is the first pool of a new cluster. With a signer it is one administrator's approval of
// that pool, so that the keys of a quorum never have to be on one machine.
type Proposal struct {
	FormatVersion int                    `json:"format_version"`
	ClusterID     protocol.ClusterID     `json:"cluster_id"`
	Operators     []protocol.JoinRequest `json:"operators"`
	// Signer is the approving administrator's key. Signatures has its signature of each admission.
	Signer     signature.PublicKey   `json:"signer,omitzero"`
	Signatures []signature.Signature `json:"signatures,omitempty"`
}

// Propose returns the topology's pool with a new cluster ID.
func (t *Topology) Propose() *Proposal {
	return &Proposal{FormatVersion: proposalFormatVersion, ClusterID: generateClusterID(), Operators: t.listJoinRequests()}
}

// ReadProposal reads a proposal or an approval.
func ReadProposal(path string) (*Proposal, error) {
	proposal := new(Proposal)
	if err := readJSON(path, "a proposal or an approval", proposal); err != nil {
		return nil, err
	}
	if proposal.FormatVersion != proposalFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, this build reads %d", path, proposal.FormatVersion, proposalFormatVersion)
	}
	return proposal, nil
}

// Approve returns a copy of the proposal in which key has signed every admission.
func (p *Proposal) Approve(key *signature.PrivateKey) *Proposal {
	approval := &Proposal{FormatVersion: p.FormatVersion, ClusterID: p.ClusterID, Operators: p.Operators, Signer: key.GetPublicKey()}
	for _, request := range p.Operators {
		admission := protocol.Admission{JoinRequest: request}
		approval.Signatures = append(approval.Signatures, key.Sign(admission.ComputeDigest(p.ClusterID)))
	}
	return approval
}

// applyApprovals adds the signatures to the admissions of genesis, and verifies the result.
func applyApprovals(genesis *protocol.Genesis, approvals []*Proposal) error {
	bySigner := make([]*Proposal, len(genesis.Administrators))
	for _, approval := range approvals {
		signer := protocol.FindParty(genesis.Administrators, approval.Signer)
		isSamePool := slices.EqualFunc(genesis.Operators, approval.Operators, func(admission protocol.Admission, request protocol.JoinRequest) bool {
			return admission.JoinRequest == request
		})
		switch {
		case len(approval.Signatures) != len(approval.Operators):
			return fmt.Errorf("an approval has %d signatures for %d operators: pass the output of \"keyforge genesis approve\"", len(approval.Signatures), len(approval.Operators))
		case signer < 0:
			return fmt.Errorf("the key %s is not an administrator's in the topology", approval.Signer)
		case approval.ClusterID != genesis.ClusterID || !isSamePool:
			return fmt.Errorf("%s approved another proposal or pool: all administrators must approve one proposal of the current topology", genesis.Administrators[signer].Name)
		}
		bySigner[signer] = approval
	}
	for index := range genesis.Operators {
		admission := &genesis.Operators[index]
		for signer, approval := range bySigner {
			if approval != nil {
				admission.Approvals = append(admission.Approvals, protocol.Approval{Signer: uint8(signer), Signature: approval.Signatures[index]})
			}
		}
		if err := admission.Verify(genesis); err != nil {
			return err
		}
	}
	return nil
}
