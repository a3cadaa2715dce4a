package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// probeReplicas lets the client learn the authority changes of a majority of replicas, and returns the status of the
// longest ledger. It returns nil if no replica responds, since a signing key may be kept offline. It fails only
// if the command of the profile's key has failed, because that key signs next, and a wrong PIN must not be repeated.
func (c *adminInvocation) probeReplicas(ctx context.Context) (latest *keyforgev1.GetStatusResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, min(c.timeout, replicaProbeTimeout))
	defer cancel()
	type probeResult struct {
		status *keyforgev1.GetStatusResponse
		err    error
	}
	responses := make(chan probeResult, c.client.GetEndpointCount())
	for endpoint := range cap(responses) {
		go func() {
			status, err := c.client.GetReplicaStatus(ctx, endpoint)
			responses <- probeResult{status, err}
		}()
	}
	missingCount := protocol.RefereeCount/2 + 1
	for pendingCount := cap(responses); pendingCount > 0 && missingCount > 0; pendingCount-- {
		response := <-responses
		if errors.Is(response.err, identity.ErrCertificateCommand) {
			return nil, response.err
		}
		if status := response.status; status != nil { // Otherwise the other replicas may suffice.
			missingCount--
			if status.GetLedgerSize() >= latest.GetLedgerSize() {
				latest = status
			}
		}
	}
	return latest, nil
}

// getAuthority returns the latest authority that the client knows.
func (c *adminInvocation) getAuthority() *protocol.Authority {
	// The client has verified the changes.
	authority, _ := validity.ExtendAuthority(c.genesis.GetAuthority(), c.client.ListAuthorityChanges()...)
	return authority
}

// authorityEditor completes the change after current from a command's arguments.
type authorityEditor func(arguments []string, current *protocol.Authority, change *protocol.AuthorityChange) error

// newAuthorityCommand makes cmd sign the next authority change. find is nil if each run is a new request.
func newAuthorityCommand(cmd *cobra.Command, find authorityFinder, edit authorityEditor) *cobra.Command {
	return newChangeCommand(cmd, find, func(_ context.Context, call *adminInvocation) ([]*administration.Change, error) {
		if err := call.checkPendingChange(edit); err != nil {
			return nil, err
		}
		current := call.getAuthority()
		change := record.NewChangeAuthority(current)
		if err := edit(call.arguments, current, &change.AuthorityChange); err != nil {
			return nil, err
		}
		if _, err := current.ApplyChange(&change.AuthorityChange, nil); err != nil {
			return nil, command.WithExitStatus(command.ExitUsage, err)
		}
		return []*administration.Change{newActionChange(change, 0)}, nil
	})
}

func newReplaceNodeKeyCommand() *cobra.Command {
	return newAuthorityCommand(&cobra.Command{
		Use: "replace-node-key NODE CERTIFICATE", Short: "Replace the key of a referee replica or a coordinator",
		Args: cobra.ExactArgs(2),
		Long: `Replace a node's key with that of a certificate from "keyforge referee new-key" or "keyforge
coordinator new-key". The old key loses its links at once: restart the node with the new key file.
A replica's key is replaced together with the VRF key.`,
	}, findNodeKeyChange, func(arguments []string, current *protocol.Authority, change *protocol.AuthorityChange) error {
		key, err := identity.ReadCertificateKey(arguments[1])
		change.Nodes = []protocol.Party{{Name: arguments[0], Key: key}}
		if err != nil || protocol.FindPartyByName(current.Referees, arguments[0]) < 0 {
			return err
		}
		return identity.AddVRFKey(change, current, identity.GenerateSecret())
	})
}

// findNodeKeyChange is the authorityFinder of replace-node-key.
func findNodeKeyChange(arguments []string, current *protocol.Authority) *protocol.Authority {
	node, err := readParty(arguments[0], arguments[1])
	if err != nil || !slices.Contains(slices.Concat(current.Referees, current.Coordinators), node) {
		return nil
	}
	return current.FindLatest(func(a *protocol.Authority) bool {
		return a.Change != nil && slices.Contains(a.Change.Nodes, node)
	})
}

func newReplaceVRFKeyCommand() *cobra.Command {
	return newAuthorityCommand(&cobra.Command{
		Use: "replace-vrf-key", Short: "Generate a new key for committee draws, encrypted for each replica",
		Args: cobra.NoArgs,
	}, nil, func(_ []string, current *protocol.Authority, change *protocol.AuthorityChange) error {
		return identity.AddVRFKey(change, current, identity.GenerateSecret())
	})
}

func newChangeAdministratorsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "change-administrators", Short: "Remove or add administrators, or change their quorum", Args: cobra.NoArgs,
		Example: "  keyforge admin change-administrators --remove alice --add dana=dana.crt",
	}
	flags := new(administratorFlags)
	cmd.Flags().StringArrayVar(&flags.removed, "remove", nil, "`NAME` of an administrator (repeatable)")
	cmd.Flags().StringArrayVar(&flags.added, "add", nil, "`NAME=CERTIFICATE` of a new administrator (repeatable)")
	cmd.Flags().Uint8Var(&flags.quorum, "quorum", 0, "signatures that later changes need (default: unchanged)")
	return newAuthorityCommand(cmd, flags.findChange, flags.editChange)
}

// administratorFlags holds the flags of change-administrators.
type administratorFlags struct {
	removed, added []string
	quorum         uint8
}

// readAddedParties also refuses flags that ask for nothing.
func (f *administratorFlags) readAddedParties() (parties []protocol.Party, err error) {
	if len(f.removed) == 0 && len(f.added) == 0 && f.quorum == 0 {
		return nil, command.NewUsageError("expected --remove, --add or a positive --quorum")
	}
	for _, entry := range f.added {
		name, path, hasPath := strings.Cut(entry, "=")
		if !hasPath {
			return nil, command.NewUsageError("--add is %q, expected NAME=CERTIFICATE", entry)
		}
		party, err := readParty(name, path)
		if err != nil {
			return nil, err
		}
		parties = append(parties, party)
	}
	return parties, nil
}

// editChange is an authorityEditor.
func (f *administratorFlags) editChange(
	_ []string, current *protocol.Authority, change *protocol.AuthorityChange,
) error {
	administrators := slices.Clone(current.Administrators)
	for _, name := range f.removed {
		index := protocol.FindPartyByName(administrators, name)
		if index < 0 {
			return command.NewUsageError("no administrator is named %q", name)
		}
		administrators = slices.Delete(administrators, index, index+1)
	}
	added, err := f.readAddedParties()
	change.Administrators = append(administrators, added...)
	change.AdministratorQuorum = cmp.Or(f.quorum, current.AdministratorQuorum)
	return err
}

// findChange is an authorityFinder. A removed name must have been an administrator's, so that a misspelling fails.
func (f *administratorFlags) findChange(_ []string, current *protocol.Authority) *protocol.Authority {
	added, err := f.readAddedParties()
	isMissing := func(party protocol.Party) bool { return !slices.Contains(current.Administrators, party) }
	isNotRemoved := func(name string) bool {
		hasName := func(a *protocol.Authority) bool { return protocol.FindPartyByName(a.Administrators, name) >= 0 }
		return current.FindLatest(hasName) == nil || hasName(current) && protocol.FindPartyByName(added, name) < 0
	}
	if err != nil || f.quorum != 0 && f.quorum != current.AdministratorQuorum || slices.ContainsFunc(added, isMissing) ||
		slices.ContainsFunc(f.removed, isNotRemoved) {
		return nil
	}
	return current.FindAdministratorChange()
}

func newAddAuditorCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "add-auditor NAME CERTIFICATE", Args: cobra.ExactArgs(2),
		Short: "Let a certificate read the ledger, the verdicts, the status and the console",
	}, func(arguments []string) ([]record.Action, error) {
		party, err := readParty(arguments[0], arguments[1])
		return []record.Action{&record.AddAuditor{Party: party}}, err
	})
}

func newRevokeAuditorCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "revoke-auditor NAME", Short: "Invalidate an auditor's name and certificate permanently",
		Args: cobra.ExactArgs(1),
	}, func(arguments []string) ([]record.Action, error) {
		return []record.Action{&record.RevokeAuditor{Name: arguments[0]}}, validateNameArgument("NAME", arguments[0])
	})
}
