package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newFenceCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "fence --output FILE", Args: cobra.NoArgs,
		Short: "Start a disaster recovery: sign the fence that `referee restore --fence` needs; works offline",
		Long: `Sign a new term, with which "keyforge referee restore --fence" permanently stops every replica that ran before.
The file has no effect until then, and never expires, so keep it private. Every attempt needs a new fence.
docs/disaster-recovery.md has an example.`}
	path := cmd.Flags().String("output", "", "write the fence to the new `FILE` (required)")
	authorityPath := cmd.Flags().String("authority", "",
		"an operator's .authority `FILE`, if the profile knows other administrators than the operators")
	term := addTermFlag(cmd, "")
	return newAdminSubcommand(cmd, func(_ context.Context, call *adminInvocation) error {
		if *path == "" {
			return command.NewUsageError("--output is required")
		}
		fence := &record.Fence{Term: record.ChooseRestartTerm(time.Now(), 0)}
		if err := applyTermFlag(cmd, *term, &fence.Term); err != nil {
			return err
		}
		authority := call.getAuthority()
		if *authorityPath != "" {
			var err error
			if authority, err = authorityfile.ReadFile(call.genesis.GetAuthority(), *authorityPath); err != nil {
				return err
			}
		}
		proposal := administration.NewProposal(authority, []*administration.Change{newActionChange(fence, 0)})
		if err := call.approveProposal(proposal); err != nil {
			return fmt.Errorf("%w; if the administrators have changed, pass an operator's .authority file in --authority", err)
		}
		return call.approveAndWrite(proposal, func(content []byte) error { return fileio.CreateFile(*path, content, 0o600) })
	})
}

func addTermFlag(cmd *cobra.Command, condition string) *uint64 {
	return cmd.Flags().Uint64("term", 0, condition+"use `TERM`, if an earlier fence has a term above the Unix time")
}

func applyTermFlag(cmd *cobra.Command, value uint64, term *uint64) error {
	if !cmd.Flags().Changed("term") {
		return nil
	}
	if value < *term || value > replication.MaxRestartTerm {
		return command.NewUsageError("--term is %d, expected %d to %d", value, *term, uint64(replication.MaxRestartTerm))
	}
	*term = value
	return nil
}

// readFence returns the fence in the file at path, which a quorum must have signed.
func readFence(genesis *protocol.Genesis, path string) (*record.SignedAction, error) {
	proposal, err := (&adminInvocation{genesis: genesis}).readProposal(path)
	if err != nil {
		return nil, err
	}
	if !isProposalOf[*record.Fence](proposal) || len(proposal.Changes) != 1 {
		return nil, fmt.Errorf("%s is not from `keyforge referee fence`: the administrators %s", path,
			proposal.Changes[0].Describe())
	}
	if missingCount := proposal.CountMissingSignatures(); missingCount > 0 {
		return nil, fmt.Errorf("%s lacks %s: collect them with `keyforge admin approve`", path,
			protocol.FormatCount(missingCount, "signature", "signatures"))
	}
	return proposal.Changes[0].GetSignedAction(), nil
}
