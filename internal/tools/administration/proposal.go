// Package administration collects administrators' signatures for changes of a running cluster.
// A proposal is a file, so that the keys of a quorum never have to be on one machine or online.
package administration

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	formatVersion = 1
	// MaxFileSize is the size limit of a proposal in bytes.
	MaxFileSize = 64 << 20
)

// Change is one ledger record that needs a quorum of administrators.
type Change struct {
	// body is a *record.Admit or a *record.SignedAction. The other fields refer to it.
	body          record.Body
	approvals     *[]protocol.Approval
	computeDigest func(protocol.ClusterID) protocol.Digest
	description   string
	// bindingApprovals is the field of record.Submission.
	bindingApprovals []protocol.Approval
}

// approvalList is a list of signatures of digest that a change needs.
type approvalList struct {
	digest    protocol.Digest
	approvals *[]protocol.Approval
}

func (c *Change) listApprovals(authority *protocol.Authority) []approvalList {
	lists := []approvalList{{c.computeDigest(authority.Genesis.ClusterID), c.approvals}}
	if admit, isAdmit := c.body.(*record.Admit); isAdmit {
		if digest, isRequired := admit.ComputeBindingDigest(authority); isRequired {
			lists = append(lists, approvalList{digest, &c.bindingApprovals})
		}
	}
	return lists
}

// NewAdmission returns the unsigned admission of an operator.
func NewAdmission(request protocol.JoinRequest) *Change {
	return newAdmissionChange(&record.Admit{Admission: protocol.Admission{JoinRequest: request}})
}

func newAdmissionChange(admit *record.Admit) *Change {
	admission := &admit.Admission
	return &Change{body: admit, approvals: &admission.Approvals, computeDigest: admission.ComputeDigest,
		description: fmt.Sprintf("admitted operator %s in failure domain %s with key %s", admission.Name,
			admission.FailureDomain, admission.SigningKey)}
}

// NewAction returns the change that commits action.
func NewAction(action *record.SignedAction) *Change {
	return &Change{body: action, approvals: &action.Approvals, computeDigest: action.ComputeDigest,
		description: action.Action.Describe()}
}

// Describe says what the administrators did once the change is committed. It derives the text from the
// signed fields, and escapes characters with which a proposal could control the signer's terminal.
func (c *Change) Describe() string {
	quoted := strconv.QuoteToASCII(c.description)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// GetSignedAction returns the change's action, or nil for an admission.
func (c *Change) GetSignedAction() *record.SignedAction {
	signed, _ := c.body.(*record.SignedAction)
	return signed
}

// Encode returns the argument of the API's SubmitAdminAction.
func (c *Change) Encode() []byte {
	return wire.Encode(&record.Submission{Record: record.Record{Body: c.body}, BindingApprovals: c.bindingApprovals})
}

// MarshalText implements encoding.TextMarshaler.
func (c *Change) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c.Encode()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Change) UnmarshalText(text []byte) error {
	var decoded record.Submission
	encoded, err := hex.AppendDecode(nil, text)
	if err == nil {
		err = wire.Decode(encoded, &decoded)
	}
	if err != nil {
		return err
	}
	switch body := decoded.Body.(type) {
	case *record.Admit:
		*c = *newAdmissionChange(body)
		c.bindingApprovals = decoded.BindingApprovals
		return body.Admission.JoinRequest.Verify()
	case *record.SignedAction:
		*c = *NewAction(body)
		return nil
	}
	return fmt.Errorf("a record of type %T is not an administrator's change", decoded.Body)
}

// Proposal is a list of changes for one cluster, with the signatures collected so far.
type Proposal struct {
	FormatVersion int                `json:"format_version"`
	ClusterID     protocol.ClusterID `json:"cluster_id"`
	Changes       []*Change          `json:"changes"`
	// Authority holds the earlier authority changes, so that an administrator who is offline learns them.
	Authority [][]byte `json:"authority,omitempty"`
	authority *protocol.Authority
}

// NewProposal returns a proposal of one or more changes.
func NewProposal(source protocol.AuthoritySource, changes []*Change) *Proposal {
	authority := source.GetAuthority()
	return &Proposal{FormatVersion: formatVersion, ClusterID: authority.Genesis.ClusterID, Changes: changes,
		Authority: authority.ListChanges(0), authority: authority}
}

// ParseProposal decodes a proposal for the cluster of genesis, and verifies every signature that it has.
func ParseProposal(genesis *protocol.Genesis, content []byte) (*Proposal, error) {
	p := new(Proposal)
	switch err := wire.DecodeJSON(content, p); {
	case err != nil:
		return nil, fmt.Errorf("invalid proposal: %w", err)
	case p.FormatVersion != formatVersion:
		return nil, fmt.Errorf("format_version is %d, this build reads %d", p.FormatVersion, formatVersion)
	case p.ClusterID != genesis.ClusterID:
		return nil, fmt.Errorf("the proposal is for cluster %s, the profile for cluster %s", p.ClusterID, genesis.ClusterID)
	case len(p.Changes) == 0 || slices.Contains(p.Changes, nil):
		return nil, errors.New("invalid proposal: changes is empty or has a null element")
	}
	// The proposal keeps the administrators of its time. The ledger refuses it if they have changed since.
	var err error
	if p.authority, err = validity.ExtendAuthority(genesis.GetAuthority(), p.Authority...); err != nil {
		return nil, fmt.Errorf("invalid proposal: %w", err)
	}
	for index, change := range p.Changes {
		for _, list := range change.listApprovals(p.authority) {
			if err := protocol.VerifyApprovals(p.authority.Administrators, 0, list.digest, *list.approvals); err != nil {
				return nil, fmt.Errorf("change %d: %w", index+1, err)
			}
		}
	}
	return p, nil
}

// Encode returns the content of the proposal's file.
func (p *Proposal) Encode() ([]byte, error) {
	content, err := json.MarshalIndent(p, "", "  ")
	return append(content, '\n'), err
}

// Approve signs every change with an administrator's key. Signing again has no effect.
func (p *Proposal) Approve(key signature.Signer) error {
	signer := protocol.FindParty(p.authority.Administrators, key.GetPublicKey())
	if signer < 0 {
		return fmt.Errorf("key %s is not an administrator's key", key.GetPublicKey())
	}
	for _, list := range p.listApprovals() {
		if index, found := list.findApproval(signer); !found {
			value, err := key.SignDigest(list.digest)
			if err != nil {
				return err
			}
			*list.approvals = slices.Insert(*list.approvals, index, protocol.Approval{Signer: uint8(signer), Signature: value})
		}
	}
	return nil
}

// AddApprovals copies the signatures of another copy of the same proposal.
func (p *Proposal) AddApprovals(other *Proposal) error {
	lists, otherLists := p.listApprovals(), other.listApprovals()
	if !slices.EqualFunc(lists, otherLists, func(a, b approvalList) bool { return a.digest == b.digest }) ||
		!slices.Equal(p.authority.Administrators, other.authority.Administrators) {
		return errors.New("it is another proposal")
	}
	for offset, list := range lists {
		for _, approval := range *otherLists[offset].approvals {
			if index, found := list.findApproval(int(approval.Signer)); !found {
				*list.approvals = slices.Insert(*list.approvals, index, approval)
			}
		}
	}
	return nil
}

func (p *Proposal) listApprovals() (lists []approvalList) {
	for _, change := range p.Changes {
		lists = append(lists, change.listApprovals(p.authority)...)
	}
	return lists
}

func (l approvalList) findApproval(signer int) (index int, found bool) {
	return slices.BinarySearchFunc(*l.approvals, signer, func(approval protocol.Approval, signer int) int {
		return cmp.Compare(int(approval.Signer), signer)
	})
}

// ListSigners returns the names of the administrators who have signed every change.
func (p *Proposal) ListSigners() []string {
	names, lists := []string{}, p.listApprovals()
	for signer, administrator := range p.authority.Administrators {
		if !slices.ContainsFunc(lists, func(list approvalList) bool {
			_, found := list.findApproval(signer)
			return !found
		}) {
			names = append(names, administrator.Name)
		}
	}
	return names
}

// CountMissingSignatures returns how many more administrators must sign.
func (p *Proposal) CountMissingSignatures() int {
	return max(p.GetQuorum()-len(p.ListSigners()), 0)
}

// IsStale reports whether the administrators have changed between the proposal and current.
func (p *Proposal) IsStale(current *protocol.Authority) bool {
	changed := current.FindAdministratorChange()
	isSameChange := func(a *protocol.Authority) bool { return a.ComputeDigest() == changed.ComputeDigest() }
	return changed != nil && p.authority.FindLatest(isSameChange) == nil
}

// GetAuthority returns the verified authority under which the proposal was written.
func (p *Proposal) GetAuthority() *protocol.Authority { return p.authority }

// GetQuorum returns the number of signatures that the proposal needs.
func (p *Proposal) GetQuorum() int { return int(p.authority.AdministratorQuorum) }
