package cli

import (
	"strings"
	"testing"
)

func TestStatusNamesTheNodesOfAnotherBuild(t *testing.T) {
	const expected = "v2 on 3 nodes\nv1 on 1 node: b"
	if actual := strings.Join(formatBuilds(map[string]string{"a": "v2", "b": "v1", "c": "v2", "d": "v2"}),
		"\n"); actual != expected {
		t.Errorf("the builds are %q, expected %q", actual, expected)
	}
}
