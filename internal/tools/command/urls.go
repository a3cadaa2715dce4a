package command

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// vaultIDPlaceholder marks, in a usage text, the only kind of value that may be a URL.
const vaultIDPlaceholder = "VAULT_ID"

// checkURLs refuses a URL as an argument or a flag value, so that no command uses one as a relative path.
func checkURLs(cmd *cobra.Command, arguments []string) (err error) {
	checkValue := func(name, value string) {
		if err == nil {
			err = fileio.CheckLocalPath(name, value)
		}
	}
	if !strings.Contains(cmd.Use, vaultIDPlaceholder) {
		for index, argument := range arguments {
			checkValue(fmt.Sprintf("argument %d of %q", index+1, cmd.CommandPath()), argument)
		}
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if placeholder, _ := pflag.UnquoteUsage(flag); placeholder != vaultIDPlaceholder {
			for _, value := range listFlagValues(flag) {
				checkValue("--"+flag.Name, value)
			}
		}
	})
	return WithExitStatus(ExitUsage, err)
}
