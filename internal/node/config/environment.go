package config

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

const variablePrefix = "KEYFORGE_"

// serviceVariablePattern matches what Kubernetes sets in every pod for a Service whose name starts with keyforge.
var serviceVariablePattern = regexp.MustCompile(
	`_(SERVICE_HOST|SERVICE_PORT(_\w+)?|PORT|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?)$`)

// CheckEnvironment refuses a KEYFORGE_ variable that nothing reads, which is probably misspelled.
// The settings of all roles are known, because the nodes of one machine share an environment.
// The prefix KEYFORGE_TEST_ is reserved for other programs, and serviceVariablePattern for the platform.
func CheckEnvironment() error {
	knownNames := []string{variablePrefix + "PROFILE", variablePrefix + "PROGRAM"}
	for _, file := range []any{new(Referee), new(Coordinator), new(Worker), new(Operator)} {
		for _, setting := range listSettings(file) {
			if setting.usage != "" {
				knownNames = append(knownNames, setting.getVariableName())
			}
		}
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		isKnown := slices.Contains(knownNames, name) || strings.HasPrefix(name, variablePrefix+"TEST_") ||
			serviceVariablePattern.MatchString(name)
		if strings.HasPrefix(name, variablePrefix) && !isKnown {
			return fmt.Errorf("unknown environment variable %q: correct its name or unset it", name)
		}
	}
	return nil
}
