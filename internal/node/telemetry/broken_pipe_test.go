package telemetry

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	const childVariable = "KEYFORGE_TEST_BROKEN_PIPE"
	if os.Getenv(childVariable) != "" {
		telemetry := protocoltest.Require(Start(&config.Node{Log: config.Log{Level: "info"}}, os.Stderr))
		defer telemetry.Close()
		telemetry.Logger.Error("unread line")
		_, err := os.Stderr.WriteString("unread line")
		t.Log(err)
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	protocoltest.Require(0, reader.Close())
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	if output, err := child.Output(); err != nil || !strings.Contains(string(output), "broken pipe") {
		t.Fatalf("the process ended with error %v, expected success after a failed write:\n%s", err, output)
	}
}
