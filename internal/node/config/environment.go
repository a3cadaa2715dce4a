package config

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

const variablePrefix = "KEYFORGE_"

// CheckEnvironment refuses a KEYFORGE_ variable that nothing reads, which is probably misspelled.
// The settings of all roles are known, because the nodes of one machine share an environment.
// The prefix KEYFORGE_TEST_ is reserved for other programs.
func CheckEnvironment() error {
	knownNames := []string{variablePrefix + "PROFILE", variablePrefix + "PROGRAM"}
	for _, file := range []any{new(Referee), new(Coordinator), new(Operator)} {
		for _, setting := range listSettings(file) {
			if setting.usage != "" {
				knownNames = append(knownNames, setting.getVariableName())
			}
		}
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		isKnown := slices.Contains(knownNames, name) || strings.HasPrefix(name, variablePrefix+"TEST_")
		if strings.HasPrefix(name, variablePrefix) && !isKnown {
			return fmt.Errorf("unknown environment variable %q: correct its name or unset it", name)
		}
	}
	return nil
}
