package command

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// nonPathPattern matches the placeholders, in a usage text, of values that are no paths and may resemble a URL.
var nonPathPattern = regexp.MustCompile(`\b(VAULT_ID|HOST:PORT|NAMES|COMMAND)\b`)

// bucketPattern matches the placeholders of values that may be a path or s3://BUCKET/PREFIX.
var bucketPattern = regexp.MustCompile(`\b(ARCHIVE|BACKUP)\b`)

// keyFlagPattern matches the names of the flags that take a key.
var keyFlagPattern = regexp.MustCompile(`(-key|approver)$`)

// settingValue is the value of a flag that overrides a setting. Package config checks the paths among those.
type settingValue interface{ OverridesSetting() }

// checkURLs refuses a URL as an argument or a flag value, so that no command uses one as a relative path.
func checkURLs(cmd *cobra.Command, arguments []string) (err error) {
	checkValue := func(name, placeholder, value string, isKey bool) {
		if bucketPattern.MatchString(placeholder) && strings.HasPrefix(value, "s3://") {
			return
		}
		if err == nil && isKey {
			err = fileio.CheckKeyPath(name, value)
		} else if err == nil {
			err = fileio.CheckLocalPath(name, value)
		}
	}
	if !nonPathPattern.MatchString(cmd.Use) {
		placeholders := strings.Fields(cmd.Use)[1:]
		for index, argument := range arguments {
			var placeholder string
			if index < len(placeholders) {
				placeholder = placeholders[index]
			}
			checkValue(fmt.Sprintf("argument %d of %q", index+1, cmd.CommandPath()), placeholder, argument,
				strings.Contains(placeholder, "KEY"))
		}
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		placeholder, _ := pflag.UnquoteUsage(flag)
		if _, isSetting := flag.Value.(settingValue); !isSetting && !nonPathPattern.MatchString(placeholder) {
			for _, value := range listFlagValues(flag) {
				checkValue("--"+flag.Name, placeholder, value, keyFlagPattern.MatchString(flag.Name))
			}
		}
	})
	return WithExitStatus(ExitUsage, err)
}
