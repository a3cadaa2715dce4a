package cli

import (
	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func newRotatePoolCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "rotate-pool", Short: "Make every operator register a new epoch secret", Args: cobra.NoArgs,
		Long: `Make every operator register a new epoch secret. The referee then reshares every key, and "keyforge status"
shows the progress. The next "keyforge referee backup" lets the operators erase their earlier secrets.`,
	}, func([]string) ([]record.Action, error) { return []record.Action{new(record.RotatePool)}, nil })
}
