package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Constants of the genesis format.
const (
	GenesisFormatVersion  = 1
	RefereeCount          = 5
	MaxAdministratorCount = 32
	MaxPoolSize           = 100_000
	maxPartyCount         = 10_000
)

// Party is a named identity key.
type Party struct {
	Name string              `json:"name"`
	Key  signature.PublicKey `json:"key"`
}

// Transcode implements wire.Value.
func (p *Party) Transcode(c *wire.Codec) {
	c.String(&p.Name, MaxNameSize)
	c.Fixed(p.Key[:])
}

// FindParty returns the index of the party with key, or -1.
func FindParty(parties []Party, key signature.PublicKey) int {
	return slices.IndexFunc(parties, func(party Party) bool { return party.Key == key })
}

// ContainsParty reports whether one of parties has key.
func ContainsParty(parties []Party, key signature.PublicKey) bool {
	return FindParty(parties, key) >= 0
}

// Genesis is a cluster's root of trust. It never changes.
type Genesis struct {
	FormatVersion   uint8     `json:"format_version"`
	ClusterID       ClusterID `json:"cluster_id"`
	ProtocolVersion Version   `json:"protocol_version"`
	CommitteeSize   uint8     `json:"committee_size"`
	Threshold       uint8     `json:"threshold"`
	// AcceptFailureDomainRisk allows more than CommitteeSize-Threshold members from one failure domain.
	AcceptFailureDomainRisk bool `json:"accept_failure_domain_risk"`
	// Referees lists the replicas in the order of their IDs, which start at 1.
	Referees []Party `json:"referees"`
	// VRFKey verifies draws and offsets. All replicas hold its private key.
	VRFKey              signature.PublicKey `json:"vrf_key"`
	Coordinators        []Party             `json:"coordinators"`
	Administrators      []Party             `json:"administrators"`
	AdministratorQuorum uint8               `json:"administrator_quorum"`
	Tenants             []Party             `json:"tenants"`
	Operators           []Admission         `json:"operators"`
	// Approvals holds a quorum's signatures of ComputeDigest, which does not cover them.
	// See Version.RequiresSignedGenesis.
	Approvals []Approval `json:"approvals,omitempty"`
}

// Transcode implements wire.Value.
func (g *Genesis) Transcode(c *wire.Codec) {
	wire.Uint(c, &g.FormatVersion)
	c.Fixed(g.ClusterID[:])
	wire.Uint(c, &g.ProtocolVersion)
	wire.Uint(c, &g.CommitteeSize)
	wire.Uint(c, &g.Threshold)
	c.Bool(&g.AcceptFailureDomainRisk)
	wire.List(c, &g.Referees, RefereeCount)
	c.Fixed(g.VRFKey[:])
	wire.List(c, &g.Coordinators, maxPartyCount)
	wire.List(c, &g.Administrators, MaxAdministratorCount)
	wire.Uint(c, &g.AdministratorQuorum)
	wire.List(c, &g.Tenants, maxPartyCount)
	wire.List(c, &g.Operators, MaxPoolSize)
}

// ComputeDigest returns the hash of the whole genesis.
func (g *Genesis) ComputeDigest() Digest { return ComputeDigest("genesis", wire.Encode(g)) }

// ParseGenesis decodes and validates a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	if err := wire.DecodeJSON(data, genesis); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	if len(genesis.Approvals) > 0 {
		if err := genesis.GetAuthority().VerifyAdministratorQuorum(genesis.ComputeDigest(), genesis.Approvals); err != nil {
			return nil, fmt.Errorf("invalid genesis: it was changed after the administrators signed it: %w", err)
		}
	} else if genesis.ProtocolVersion.RequiresSignedGenesis() {
		return nil, errors.New(`the administrators have not signed the genesis; see "keyforge genesis sign"`)
	}
	return genesis, nil
}

// Sign is SignWith for keys in memory.
func (g *Genesis) Sign(keys ...*signature.PrivateKey) {
	signers := make([]signature.Signer, len(keys))
	for index, key := range keys {
		signers[index] = key
	}
	_ = g.SignWith(signers...) // Such keys never fail.
}

// SignWith sets Approvals to the signatures of those keys that are administrators'.
func (g *Genesis) SignWith(keys ...signature.Signer) error {
	digest := g.ComputeDigest()
	g.Approvals = nil
	for signer, party := range g.Administrators {
		isSigner := func(key signature.Signer) bool { return key.GetPublicKey() == party.Key }
		if index := slices.IndexFunc(keys, isSigner); index >= 0 {
			value, err := keys[index].SignDigest(digest)
			if err != nil {
				return err
			}
			g.Approvals = append(g.Approvals, Approval{Signer: uint8(signer), Signature: value})
		}
	}
	return nil
}

// Validate checks the structure. It verifies no signature: the ledger verifies the admissions.
func (g *Genesis) Validate() error {
	switch {
	case g.FormatVersion != GenesisFormatVersion:
		return fmt.Errorf("format_version is %d, this build reads %d", g.FormatVersion, GenesisFormatVersion)
	case len(g.Referees) != RefereeCount:
		return fmt.Errorf("%d referees, expected %d", len(g.Referees), RefereeCount)
	case len(g.Coordinators) == 0:
		return errors.New("no coordinators, expected at least 1")
	case len(g.Administrators) > MaxAdministratorCount:
		return fmt.Errorf("%d administrators exceed the limit of %d", len(g.Administrators), MaxAdministratorCount)
	case g.AdministratorQuorum == 0 || int(g.AdministratorQuorum) > len(g.Administrators):
		return fmt.Errorf("administrator_quorum is %d, expected 1 to %d", g.AdministratorQuorum, len(g.Administrators))
	case len(g.Operators) < int(g.CommitteeSize):
		return fmt.Errorf("the pool has %d operators, a committee needs %d", len(g.Operators), g.CommitteeSize)
	}
	if err := validateParameters(g.ProtocolVersion, int(g.CommitteeSize), int(g.Threshold)); err != nil {
		return err
	}
	for _, parties := range [][]Party{g.Referees, g.Coordinators, g.Administrators, g.Tenants} {
		names := make(map[string]bool, len(parties))
		keys := make(map[signature.PublicKey]bool, len(parties))
		for _, party := range parties {
			if err := ValidateName("name", party.Name); err != nil {
				return err
			}
			if names[party.Name] || keys[party.Key] {
				return fmt.Errorf("the name or key of %q is listed twice", party.Name)
			}
			names[party.Name], keys[party.Key] = true, true
		}
	}
	return nil
}

func validateParameters(version Version, committeeSize, threshold int) error {
	switch {
	case version == 0 || version > LatestVersion:
		return fmt.Errorf("protocol version is %d, this build supports 1 to %d", version, LatestVersion)
	case committeeSize > MaxCommitteeSize:
		return fmt.Errorf("committee size %d exceeds the limit of %d", committeeSize, MaxCommitteeSize)
	case threshold < 2 || threshold > committeeSize || threshold <= 2*(committeeSize-threshold):
		return fmt.Errorf("threshold %d is invalid for committee size %d: expected 2 <= t <= n and t > 2(n-t)", threshold,
			committeeSize)
	}
	return nil
}

// ValidateName checks the name of a party or a failure domain. The field names it in the error.
func ValidateName(field, name string) error {
	if name == "" || len(name) > MaxNameSize {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(name), MaxNameSize)
	}
	for index, character := range name {
		isAlphanumeric := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character &&
			character <= '9'
		if !isAlphanumeric && (index == 0 || character != '-' && character != '_' && character != '.') {
			return fmt.Errorf(
				"%s %q must start with an ASCII letter or digit and contain only letters, digits, '-', '_' and '.'", field, name)
		}
	}
	return nil
}

// Approval is the signature of one of the parties in a list of the genesis.
type Approval struct {
	// Signer is the index in that list, from 0.
	Signer    uint8               `json:"signer"`
	Signature signature.Signature `json:"signature"`
}

// Transcode implements wire.Value.
func (a *Approval) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Signer)
	c.Fixed(a.Signature[:])
}

// VerifyApprovals checks that at least quorum signers, in ascending order, signed digest, and that no approval is
// invalid.
func VerifyApprovals(signers []Party, quorum int, digest Digest, approvals []Approval) error {
	if len(approvals) < quorum {
		return fmt.Errorf("%d signatures, expected at least %d", len(approvals), quorum)
	}
	for index, approval := range approvals {
		if int(approval.Signer) >= len(signers) || index > 0 && approval.Signer <= approvals[index-1].Signer {
			return fmt.Errorf("signer %d is unknown, repeated or not in ascending order", approval.Signer)
		}
		if signer := signers[approval.Signer]; !signature.VerifyFrequent(signer.Key, digest, approval.Signature) {
			return fmt.Errorf("the signature of %s is invalid", signer.Name)
		}
	}
	return nil
}
