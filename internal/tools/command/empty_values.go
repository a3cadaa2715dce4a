package command

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const emptyValueAnnotation = "allows_empty_value"

// AllowEmptyValue exempts the flag name of cmd from checkEmptyValues.
func AllowEmptyValue(cmd *cobra.Command, name string) {
	cobra.CheckErr(cmd.Flags().SetAnnotation(name, emptyValueAnnotation, nil))
}

// checkEmptyValues refuses an empty argument or flag value. Its usual cause is an unset shell variable, and a command
// would treat it as absent.
func checkEmptyValues(cmd *cobra.Command, arguments []string) (err error) {
	if index := slices.Index(arguments, ""); index >= 0 {
		return NewUsageError("argument %d of %q is empty", index+1, cmd.CommandPath())
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if _, isAllowed := flag.Annotations[emptyValueAnnotation]; !isAllowed && err == nil && hasEmptyValue(flag) {
			_, usage := pflag.UnquoteUsage(flag)
			err = NewUsageError("--%s is empty, expected a value: %s", flag.Name, usage)
		}
	})
	return err
}

func listFlagValues(flag *pflag.Flag) []string {
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		return list.GetSlice()
	}
	return []string{flag.Value.String()}
}

func hasEmptyValue(flag *pflag.Flag) bool {
	values := listFlagValues(flag)
	isBlank := func(value string) bool { return strings.TrimSpace(value) == "" }
	return len(values) == 0 || slices.ContainsFunc(values, isBlank)
}
