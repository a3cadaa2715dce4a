package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// readManual returns the README and the pages under docs/, by path.
func readManual(t *testing.T) map[string]string {
	paths, _ := filepath.Glob("../../../docs/*.md") // The pattern is valid.
	contentByPath := make(map[string]string)
	for _, path := range append(paths, "../../../README.md", "../../../CHANGELOG.md") {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		contentByPath[path] = string(content)
	}
	return contentByPath
}

func TestManualNamesOnlyExistingCommandsAndFlags(t *testing.T) {
	commandPattern, flagPattern := regexp.MustCompile("(?m)(?:^|`|bin/|&& )keyforge((?: [a-z][a-z-]*)+)([^`\n#|]*)"),
		regexp.MustCompile(`--([a-z-]+)`)
	root, commandCount := newRootCommand(), 0
	root.InitDefaultCompletionCmd()
	for path, content := range readManual(t) {
		for _, match := range commandPattern.FindAllStringSubmatch(content, -1) {
			commandCount++
			cmd, arguments, err := root.Find(strings.Fields(match[1]))
			if err != nil || cmd.HasSubCommands() && len(arguments) > 0 {
				t.Errorf("%s: %q is not a command", path, match[0])
				continue
			}
			for _, flag := range flagPattern.FindAllStringSubmatch(match[2], -1) {
				if flag[1] != "help" && cmd.Flag(flag[1]) == nil {
					t.Errorf("%s: %s has no flag %s", path, cmd.CommandPath(), flag[0])
				}
			}
		}
	}
	if commandCount == 0 {
		t.Error("the manual has no command")
	}
}

func listAnchors(content string) (anchors []string) {
	punctuationPattern := regexp.MustCompile(`[^\w -]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(content, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""),
			" ", "-"))
	}
	return anchors
}

func TestManualLinksResolve(t *testing.T) {
	linkPattern := regexp.MustCompile(`\]\(([\w./-]*[./][\w-]*)?(?:#([^)]+))?\)`)
	for path, content := range readManual(t) {
		for _, link := range linkPattern.FindAllStringSubmatch(content, -1) {
			target := path
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			_, err := os.Stat(target)
			targetContent, _ := os.ReadFile(target) // A directory has no content, and so no anchor.
			if err != nil || link[2] != "" && !slices.Contains(listAnchors(string(targetContent)), link[2]) {
				t.Errorf("%s: the link %s has no target", path, link[0][1:])
			}
		}
	}
}

func TestShellCompletion(t *testing.T) {
	for arguments, expected := range map[string]string{
		"completion bash": "__start_keyforge", "completion zsh": "#compdef keyforge",
		"completion fish":    "complete -c keyforge",
		"__complete key res": "reshare", "__complete key create --fi": "--file",
		"__complete key create v --curve s": "secp256k1",
	} {
		var output bytes.Buffer
		if status := Run(t.Context(), strings.Fields(arguments), &output, &output); status != 0 ||
			!strings.Contains(output.String(), expected) {
			t.Errorf("%s: exit status %d and output %.200q, expected %q", arguments, status, &output, expected)
		}
	}
}
