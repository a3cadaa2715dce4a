package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func newGenesisCommand() *cobra.Command {
	return newCommandGroup("genesis", `Collect administrators' approvals for "keyforge init"`, &cobra.Command{
		Use:   "propose TOPOLOGY",
		Short: "Print the parameters and the first pool, with a new cluster ID, for the administrators to approve",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			topology, err := cluster.LoadTopology(arguments[0])
			if err != nil {
				return err
			}
			return printProposal(cmd, topology.Propose())
		},
	}, &cobra.Command{
		Use:   "approve PROPOSAL PRIVATE_KEY",
		Short: "Print an administrator's signatures of the admissions in a proposal",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			proposal, err := cluster.ReadProposal(arguments[0])
			if err != nil {
				return err
			}
			key, err := newKeyReader(cmd).OpenIdentityKey(arguments[1])
			if err != nil {
				return err
			}
			if protocol.FindParty(proposal.Parameters.Administrators, key.GetPublicKey()) < 0 {
				return fmt.Errorf("%s is not the key of an administrator in %s", fileio.DescribeKeyPath(arguments[1]),
					arguments[0])
			}
			cmd.PrintErrf("Approving:\n%s", formatGenesisProposal(proposal))
			if proposal, err = proposal.Approve(key); err != nil {
				return err
			}
			return printProposal(cmd, proposal)
		},
	}, &cobra.Command{
		Use:   "check GENESIS PROPOSAL",
		Short: "Check that a genesis has the parameters and the pool of your copy of the proposal",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			genesis, err := config.LoadGenesis(arguments[0])
			if err != nil {
				return err
			}
			return compareGenesis(cmd.OutOrStdout(), genesis, arguments[1])
		},
	}, &cobra.Command{
		Use:   "sign GENESIS PROPOSAL PRIVATE_KEY",
		Short: "Check a new genesis against your copy of the proposal, and print your signature of all of it",
		Args:  cobra.ExactArgs(3),
		RunE:  signGenesis,
	}, &cobra.Command{
		Use:   "complete DIR SIGNATURE...",
		Short: `Add a quorum's signatures to the genesis in the output of "keyforge init"`,
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if err := cluster.CompleteGenesis(arguments[0], arguments[1:]); err != nil {
				return err
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "The genesis is signed.\n%s\n", formatBundleInstruction(arguments[0]))
			return err
		},
	})
}

func signGenesis(cmd *cobra.Command, arguments []string) error {
	genesis, genesisErr := cluster.ReadUnsignedGenesis(arguments[0])
	key, keyErr := newKeyReader(cmd).OpenIdentityKey(arguments[2])
	if err := cmp.Or(genesisErr, keyErr); err != nil {
		return err
	}
	if err := compareGenesis(cmd.ErrOrStderr(), genesis, arguments[1]); err != nil {
		return err
	}
	if err := genesis.SignWith(key); err != nil {
		return err
	}
	if len(genesis.Approvals) == 0 {
		return fmt.Errorf("%s is not the key of an administrator in %s", fileio.DescribeKeyPath(arguments[2]),
			arguments[0])
	}
	return json.NewEncoder(cmd.OutOrStdout()).Encode(&genesis.Approvals[0])
}

// compareGenesis describes genesis on output if it matches the proposal at proposalPath.
func compareGenesis(output io.Writer, genesis *protocol.Genesis, proposalPath string) error {
	proposal, err := cluster.ReadProposal(proposalPath)
	if err != nil {
		return err
	}
	if err := proposal.CompareGenesis(genesis); err != nil {
		return fmt.Errorf("the genesis does not match %s: %w", proposalPath, err)
	}
	text := formatGenesisProposal(proposal)
	for _, party := range genesis.Referees {
		text += fmt.Sprintf("referee        %s  %q\n", party.Key, party.Name)
	}
	_, err = fmt.Fprintf(output, "The genesis matches:\n%sdigest         %s\n", text, genesis.ComputeDigest())
	return err
}

func formatGenesisProposal(proposal *cluster.Proposal) string {
	parameters := proposal.Parameters
	text := fmt.Sprintf("cluster        %s, protocol version %d, threshold %d of %d\npool           %d operators, "+
		"accept_failure_domain_risk = %t\nquorum         %d of %s\n",
		proposal.ClusterID, parameters.ProtocolVersion, parameters.Threshold, parameters.CommitteeSize,
		len(proposal.Operators), parameters.AcceptFailureDomainRisk, parameters.AdministratorQuorum,
		protocol.FormatCount(len(parameters.Administrators), "administrator", "administrators"))
	for _, party := range parameters.Administrators {
		text += fmt.Sprintf("administrator  %s  %q\n", party.Key, party.Name)
	}
	for _, party := range parameters.Tenants {
		text += fmt.Sprintf("tenant         %s  %q\n", party.Key, party.Name)
	}
	return text
}

func printProposal(cmd *cobra.Command, proposal *cluster.Proposal) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(proposal)
}
