package cli

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/identity"
)

func newGenesisCommand() *cobra.Command {
	return newCommandGroup("genesis", `Collect administrators' approvals for "keyforge init"`, &cobra.Command{
		Use:   "propose TOPOLOGY",
		Short: "Print the first pool, with a new cluster ID, for the administrators to approve",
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
			key, err := identity.ReadPrivateKey(arguments[1])
			if err != nil {
				return err
			}
			cmd.PrintErrf("Approving %d operators for cluster %s.\n", len(proposal.Operators), proposal.ClusterID)
			return printProposal(cmd, proposal.Approve(key))
		},
	})
}

func printProposal(cmd *cobra.Command, proposal *cluster.Proposal) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(proposal)
}
