package main

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/fuller-keyforge/keyforge/"

// refereeLibraries are the subpackages of referee that are not state machines.
const refereeLibraries = "internal/referee/(machine|quorum|status|liveness|plan)"

var roleDirectoryPattern = regexp.MustCompile(
	"^internal/(crypto|spec|session|replica|pool|network|node|storage|tools)/")

// importRule forbids direct and indirect imports. Its fields are regular expressions for whole import paths,
// without the directory that groups a package by role.
type importRule struct{ importers, exemptImporters, forbidden, allowed string }

var importRules = []importRule{
	{importers: "internal/(record|validity)", forbidden: "internal/.*",
		allowed: "internal/(record|protocol|dkls|frost|group|vss|pve|parallel|signature|wire)"},
	{importers: "internal/scheduler", forbidden: "internal/.*", allowed: "internal/eventloop"},
	{importers: "internal/signing", forbidden: "internal/(dkg.*|ledger.*|replication|referee.*)"},
	{importers: "internal/ledger(/.*)?", forbidden: "internal/(message|replication|eventloop|dkg.*|referee.*)"},
	{importers: "internal/ledger/internal/table", forbidden: "internal/ledger.*"},
	{importers: "internal/ledger/log", forbidden: "internal/ledger(/(state|query))?"},
	{importers: "internal/ledger/state", forbidden: "internal/ledger(/query)?"},
	{importers: "internal/ledger/query", forbidden: "internal/ledger"},
	{importers: "internal/dkg(/[a-z]+)?", forbidden: "internal/(dkg/.*|ledger.*|replication|referee.*)"},
	{importers: "internal/referee/.*", exemptImporters: ".*test", forbidden: "internal/(referee.*|replication)",
		allowed: refereeLibraries},
	{importers: "internal/referee(/.*)?", exemptImporters: ".*test",
		forbidden: "api/.*|connectrpc.*|internal/(apiserver|transport|config)"},
	{importers: "client", forbidden: "internal/(ledger.*|kv)|github.com/spf13/pflag"},
	{importers: "internal/(operator|coordinator)", forbidden: "internal/ledger.*"},
	{importers: "client|cmd/keyforge(-verify)?", forbidden: "internal/(testbed.*|.*test)"},
}

func TestPackagesFollowTheImportRules(t *testing.T) {
	const format = `{{if .Standard}}standard {{.ImportPath}}{{else}}{{.ImportPath}} {{join .Deps " "}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", format, modulePrefix+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	dependencies := make(map[string][]string)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		dependencies[paths[0]] = append(dependencies[paths[0]], paths[1:]...)
	}
	for _, rule := range importRules {
		isImporter, isForbidden := newPathMatcher(rule.importers, rule.exemptImporters), newPathMatcher(rule.forbidden,
			rule.allowed)
		if !slices.ContainsFunc(slices.Collect(maps.Keys(dependencies)), isImporter) {
			t.Errorf("no package matches %q", rule.importers)
		}
		for importer, paths := range dependencies {
			for _, path := range paths {
				if isImporter(importer) && isForbidden(path) && !slices.Contains(dependencies["standard"], path) {
					t.Errorf("%s depends on %s", importer, path)
				}
			}
		}
	}
}

func TestOnlyValidityVerifiesKeyRecords(t *testing.T) {
	const format = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", format, ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	var callers []string
	for line := range strings.Lines(string(output)) {
		source, err := os.ReadFile(strings.TrimSpace(line))
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(source), ".VerifyKeyRecord(") {
			callers = append(callers, filepath.Base(filepath.Dir(line)))
		}
	}
	if !slices.Equal(slices.Compact(callers), []string{"validity"}) {
		t.Errorf("packages %v call VerifyKeyRecord, expected only validity", callers)
	}
}

func newPathMatcher(included, excluded string) func(importPath string) bool {
	includedPattern, excludedPattern := regexp.MustCompile("^("+included+")$"), regexp.MustCompile("^("+excluded+")$")
	return func(importPath string) bool {
		importPath = roleDirectoryPattern.ReplaceAllString(strings.TrimPrefix(importPath, modulePrefix), "internal/")
		return includedPattern.MatchString(importPath) && !excludedPattern.MatchString(importPath)
	}
}
