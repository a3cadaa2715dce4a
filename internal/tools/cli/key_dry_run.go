package cli

import (
	"bufio"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/tools/vaultfile"
)

// printVaultFile prints the vaults that bulk creation would request. It contacts no replica.
func printVaultFile(cmd *cobra.Command, flags *bulkFlags, defaults keyTypeFlags) error {
	if err := defaults.validateNames(); err != nil {
		return err
	}
	vaults, err := readVaultFile(flags, defaults)
	if err != nil {
		return err
	}
	printVaults := printVaultsAsText
	if useJSON, _ := cmd.Flags().GetBool("json"); useJSON { // Every client command has the flag.
		printVaults = printVaultsAsJSON
	} else if flags.csv {
		printVaults = printVaultsAsCSV
	}
	output := bufio.NewWriter(cmd.OutOrStdout())
	printVaults(output, vaults)
	if err := output.Flush(); err != nil { // Flush also returns the error of any earlier write.
		return err
	}
	if slices.ContainsFunc(vaults, func(vault vaultfile.Vault) bool { return vault.PublicKey != nil }) {
		cmd.PrintErrln("note: the file is refused unless each public_key is its vault's key, which a dry run cannot check")
	}
	cmd.PrintErrf("dry run: no key was created; vaults in the file: %d\n", len(vaults))
	return nil
}

func printVaultsAsText(output io.Writer, vaults []vaultfile.Vault) {
	for _, vault := range vaults {
		fmt.Fprintf(output, "%-24s  %s%s\n", formatVaultID(vault.ID), vault.Curve, formatSchemeSuffix(vault.Scheme.String()))
	}
}

func printVaultsAsJSON(output io.Writer, vaults []vaultfile.Vault) {
	for _, vault := range vaults {
		_ = printJSONLine(output, struct {
			VaultID string `json:"vault_id"`
			Curve   string `json:"curve"`
			Scheme  string `json:"scheme"`
			Line    int    `json:"line"`
		}{vault.ID, vault.Curve.String(), vault.Scheme.String(), vault.Line})
	}
}

// printVaultsAsCSV copies public_key from the file. That column also tells --file to remove the text markers.
func printVaultsAsCSV(output io.Writer, vaults []vaultfile.Vault) {
	writer := csv.NewWriter(output)
	_ = writer.Write([]string{"vault_id", "curve", "public_key", "scheme"})
	for _, vault := range vaults {
		_ = writer.Write([]string{vaultfile.MarkAsText(vault.ID), vault.Curve.String(), hex.EncodeToString(vault.PublicKey),
			vault.Scheme.String()})
	}
	writer.Flush()
}
