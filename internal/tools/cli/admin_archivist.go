package cli

import (
	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func newAddArchivistCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "add-archivist NAME CERTIFICATE", Args: cobra.ExactArgs(2),
		Short: `Let a certificate run "keyforge referee backup", and nothing else`,
	}, func(arguments []string) ([]record.Action, error) {
		party, err := readParty(arguments[0], arguments[1])
		return []record.Action{&record.AddArchivist{Party: party}}, err
	})
}

func newRevokeArchivistCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "revoke-archivist NAME", Short: "Invalidate an archivist's name and certificate permanently",
		Args: cobra.ExactArgs(1),
	}, func(arguments []string) ([]record.Action, error) {
		return []record.Action{&record.RevokeArchivist{Name: arguments[0]}}, validateNameArgument("NAME", arguments[0])
	})
}
