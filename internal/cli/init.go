package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

func newInitCommand() *cobra.Command {
	var outputDirectory string
	var keyPaths, approvalPaths []string
	cmd := &cobra.Command{
		Use:   "init TOPOLOGY --output DIR",
		Short: "Create a cluster's genesis and one bundle per machine",
		Long: `Create a new cluster from a topology file and the operators' public join requests.

A quorum of administrators must sign the admissions: pass their keys with --administrator-key,
or their output of "keyforge genesis approve" with --approval. The bundles contain the referees'
and coordinators' secret keys, and no secret of any operator, tenant or administrator.`,
		Example: "  keyforge init topology.toml --administrator-key admin.key --output cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if outputDirectory == "" {
				return command.NewUsageError("--output is required")
			}
			topology, err := cluster.LoadTopology(arguments[0])
			if err != nil {
				return err
			}
			approvals, err := collectApprovals(topology, approvalPaths, keyPaths)
			if err != nil {
				return err
			}
			if err := topology.WriteBundles(outputDirectory, approvals); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Created cluster %s with %d operators on %d machines.\nCopy each directory in %s to its machine, and run \"keyforge up BUNDLE\" there.\n",
				approvals[0].ClusterID, len(approvals[0].Operators), len(topology.Machines), filepath.Join(outputDirectory, cluster.BundlesDirectoryName))
			return nil
		},
	}
	cmd.Flags().StringVar(&outputDirectory, "output", "", "directory to create (required)")
	cmd.Flags().StringArrayVar(&keyPaths, "administrator-key", nil, "private key of an administrator (repeatable)")
	cmd.Flags().StringArrayVar(&approvalPaths, "approval", nil, "an administrator's output of \"keyforge genesis approve\" (repeatable)")
	return cmd
}

// collectApprovals reads the approvals at approvalPaths, and adds one for each key at keyPaths.
func collectApprovals(topology *cluster.Topology, approvalPaths, keyPaths []string) ([]*cluster.Proposal, error) {
	var approvals []*cluster.Proposal
	proposal := topology.Propose()
	for _, path := range approvalPaths {
		approval, err := cluster.ReadProposal(path)
		if err != nil {
			return nil, err
		}
		approvals, proposal.ClusterID = append(approvals, approval), approval.ClusterID
	}
	for _, path := range keyPaths {
		key, err := identity.ReadPrivateKey(path)
		if err != nil {
			return nil, err
		}
		approvals = append(approvals, proposal.Approve(key))
	}
	return approvals, nil
}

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

func newCredentialsCommand() *cobra.Command {
	var directory string
	create := &cobra.Command{
		Use:   "create NAME",
		Short: "Generate the private key NAME.key and the public certificate NAME.crt",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			name := arguments[0]
			if err := protocol.ValidateName("name", name); err != nil {
				return command.WithExitStatus(command.ExitUsage, err)
			}
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return err
			}
			prefix := filepath.Join(directory, name)
			credentials, err := identity.CreateClientCredentials(name, prefix+".crt", prefix+".key")
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Created identity %s.\nKeep %s.key secret, and give %s.crt to the administrators.\n", credentials.Key.Public(), prefix, prefix)
			return nil
		},
	}
	create.Flags().StringVar(&directory, "dir", ".", "directory of the two files")
	return newCommandGroup("credentials", "Manage the credentials of tenants and administrators", create)
}
