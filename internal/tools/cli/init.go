package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newInitCommand() *cobra.Command {
	var outputDirectory string
	var keyPaths, approvalPaths []string
	cmd := &cobra.Command{
		Use:   "init TOPOLOGY --output DIR",
		Short: "Create a cluster's genesis and one bundle per machine",
		Long: `Create a new cluster from a topology file and the operators' public join requests.

A quorum of administrators must sign the admissions: pass their keys with --administrator-key,
or their output of "keyforge genesis approve" with --approval. The bundles contain the secret keys of
the coordinators and of referees without a referee_certificate, and
no secret of any operator, tenant or administrator.`,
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
			keys := make([]signature.Signer, len(keyPaths))
			for index, path := range keyPaths {
				if keys[index], err = newKeyReader(cmd).OpenIdentityKey(path); err != nil {
					return err
				}
			}
			approvals, err := collectApprovals(topology, approvalPaths, keys)
			if err != nil {
				return err
			}
			if err := topology.WriteBundles(outputDirectory, approvals, keys...); err != nil {
				return err
			}
			nextStep := formatBundleInstruction(outputDirectory)
			if len(keys) < int(topology.AdministratorQuorum) {
				nextStep = `Next, a quorum must sign the genesis: see "keyforge genesis sign".`
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Created cluster %s with %d operators on %s.\n%s\n",
				approvals[0].ClusterID, len(approvals[0].Operators),
				protocol.FormatCount(len(topology.Machines), "machine", "machines"), nextStep)
			return nil
		},
	}
	cmd.Flags().StringVar(&outputDirectory, "output", "", "directory to create (required)")
	cmd.Flags().StringArrayVar(&keyPaths, "administrator-key", nil, "private key of an administrator (repeatable)")
	cmd.Flags().StringArrayVar(&approvalPaths, "approval", nil,
		"an administrator's output of \"keyforge genesis approve\" (repeatable)")
	return cmd
}

// collectApprovals reads the approvals at approvalPaths, and adds one for each of keys.
func collectApprovals(
	topology *cluster.Topology, approvalPaths []string, keys []signature.Signer,
) ([]*cluster.Proposal, error) {
	var approvals []*cluster.Proposal
	proposal := topology.Propose()
	for _, path := range approvalPaths {
		approval, err := cluster.ReadProposal(path)
		if err != nil {
			return nil, err
		}
		approvals, proposal.ClusterID = append(approvals, approval), approval.ClusterID
	}
	for _, key := range keys {
		approval, err := proposal.Approve(key)
		if err != nil {
			return nil, err
		}
		approvals = append(approvals, approval)
	}
	return approvals, nil
}

func formatBundleInstruction(outputDirectory string) string {
	return fmt.Sprintf(`Copy each directory in %s to its machine, and run "keyforge up BUNDLE" there.`,
		filepath.Join(outputDirectory, cluster.BundlesDirectoryName))
}
