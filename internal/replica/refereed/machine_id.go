package refereed

import (
	"os"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// computeMachineID returns replication.Config.MachineID. An input that the system does not provide counts as empty.
// The replica's entry in settings.Referees is no input, because an update of all configurations also changes it on a
// replaced machine.
func computeMachineID(settings *config.Referee) protocol.Digest {
	systemID, _ := os.ReadFile("/etc/machine-id")
	hostname, _ := os.Hostname()
	dataDirectory, _ := filepath.Abs(settings.DataDirectory)
	return protocol.ComputeDigest("machine", systemID, []byte(hostname), []byte(settings.Listen), []byte(dataDirectory))
}
