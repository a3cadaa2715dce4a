package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const proposalFormatVersion = 1

// Parameters holds the fields of a genesis that administrators approve, apart from the pool.
type Parameters struct {
	ProtocolVersion         protocol.Version `json:"protocol_version"`
	CommitteeSize           uint8            `json:"committee_size"`
	Threshold               uint8            `json:"threshold"`
	AcceptFailureDomainRisk bool             `json:"accept_failure_domain_risk"`
	AdministratorQuorum     uint8            `json:"administrator_quorum"`
	Administrators          []protocol.Party `json:"administrators"`
	Tenants                 []protocol.Party `json:"tenants"`
}

// Proposal is the parameters and the first pool of a new cluster. With a signer it is one
// administrator's approval, so that the keys of a quorum never have to be on one machine.
type Proposal struct {
	FormatVersion int                    `json:"format_version"`
	ClusterID     protocol.ClusterID     `json:"cluster_id"`
	Parameters    Parameters             `json:"parameters"`
	Operators     []protocol.JoinRequest `json:"operators"`
	// Signer is the approving administrator's key. Signatures has its signature of each admission.
	Signer     signature.PublicKey   `json:"signer,omitzero"`
	Signatures []signature.Signature `json:"signatures,omitempty"`
}

// Propose returns the topology's parameters and pool with a new cluster ID.
func (t *Topology) Propose() *Proposal {
	return &Proposal{FormatVersion: proposalFormatVersion, ClusterID: generateClusterID(), Operators: t.listJoinRequests(),
		Parameters: Parameters{
			ProtocolVersion: t.ProtocolVersion, CommitteeSize: t.CommitteeSize, Threshold: t.Threshold,
			AcceptFailureDomainRisk: t.AcceptFailureDomainRisk,
			AdministratorQuorum:     t.AdministratorQuorum, Administrators: listParties(t.Administrators),
			Tenants: listParties(t.Tenants),
		}}
}

// ReadProposal reads a proposal or an approval.
func ReadProposal(path string) (*Proposal, error) {
	proposal := new(Proposal)
	if err := readJSON(path, "a proposal or an approval", proposal); err != nil {
		return nil, err
	}
	if proposal.FormatVersion != proposalFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, this build reads %d", path, proposal.FormatVersion,
			proposalFormatVersion)
	}
	return proposal, nil
}

// Approve returns a copy of the proposal in which key has signed every admission.
func (p *Proposal) Approve(key signature.Signer) (*Proposal, error) {
	approval := &Proposal{FormatVersion: p.FormatVersion, ClusterID: p.ClusterID, Parameters: p.Parameters,
		Operators: p.Operators, Signer: key.GetPublicKey()}
	for _, request := range p.Operators {
		admission := protocol.Admission{JoinRequest: request}
		value, err := key.SignDigest(admission.ComputeDigest(p.ClusterID))
		if err != nil {
			return nil, err
		}
		approval.Signatures = append(approval.Signatures, value)
	}
	return approval, nil
}

// CompareGenesis returns an error that names each field in which genesis differs from the proposal.
func (p *Proposal) CompareGenesis(genesis *protocol.Genesis) error {
	isEqualByField := map[string]bool{
		"cluster_id":                 genesis.ClusterID == p.ClusterID,
		"protocol_version":           genesis.ProtocolVersion == p.Parameters.ProtocolVersion,
		"committee_size":             genesis.CommitteeSize == p.Parameters.CommitteeSize,
		"threshold":                  genesis.Threshold == p.Parameters.Threshold,
		"accept_failure_domain_risk": genesis.AcceptFailureDomainRisk == p.Parameters.AcceptFailureDomainRisk,
		"administrator_quorum":       genesis.AdministratorQuorum == p.Parameters.AdministratorQuorum,
		"administrators":             slices.Equal(genesis.Administrators, p.Parameters.Administrators),
		"tenants":                    slices.Equal(genesis.Tenants, p.Parameters.Tenants),
		"operators": slices.EqualFunc(genesis.Operators, p.Operators, func(admission protocol.Admission,
			request protocol.JoinRequest) bool {
			return admission.JoinRequest == request
		}),
	}
	maps.DeleteFunc(isEqualByField, func(_ string, isEqual bool) bool { return isEqual })
	if len(isEqualByField) > 0 {
		return fmt.Errorf("the genesis differs in %s", strings.Join(slices.Sorted(maps.Keys(isEqualByField)), ", "))
	}
	return nil
}

// applyApprovals adds the signatures to the admissions of genesis, and verifies the result.
func applyApprovals(genesis *protocol.Genesis, approvals []*Proposal) error {
	bySigner := make([]*Proposal, len(genesis.Administrators))
	for _, approval := range approvals {
		signer := protocol.FindParty(genesis.Administrators, approval.Signer)
		difference := approval.CompareGenesis(genesis)
		switch {
		case len(approval.Signatures) != len(approval.Operators):
			return fmt.Errorf("an approval has %d signatures for %d operators: pass the output of \"keyforge genesis approve\"",
				len(approval.Signatures), len(approval.Operators))
		case signer < 0:
			return fmt.Errorf("the key %s is not an administrator's in the topology", approval.Signer)
		case difference != nil:
			return fmt.Errorf(
				"%s approved another proposal: %w; all administrators must approve one proposal of the current topology",
				genesis.Administrators[signer].Name, difference)
		case bySigner[signer] != nil:
			return fmt.Errorf("two approvals are from %s: each must come from another administrator",
				genesis.Administrators[signer].Name)
		}
		bySigner[signer] = approval
	}
	for index := range genesis.Operators {
		admission := &genesis.Operators[index]
		for signer, approval := range bySigner {
			if approval != nil {
				admission.Approvals = append(admission.Approvals, protocol.Approval{Signer: uint8(signer),
					Signature: approval.Signatures[index]})
			}
		}
		if err := admission.Verify(genesis); err != nil {
			return err
		}
	}
	return nil
}
