package refereed

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestDirectoryOfReplacedStoresBelongsToTheService(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("requires root")
	}
	const serviceID = 1234
	dataDirectory := t.TempDir()
	if err := errors.Join(os.Chown(dataDirectory, serviceID, serviceID),
		os.Mkdir(filepath.Join(dataDirectory, replication.LogDirectoryName), 0o700)); err != nil {
		t.Fatal(err)
	}
	directory := protocoltest.Require(moveStoresAside(dataDirectory))
	owner := protocoltest.Require(os.Stat(directory)).Sys().(*syscall.Stat_t)
	if owner.Uid != serviceID || owner.Gid != serviceID {
		t.Errorf("%s has owner %d:%d, expected %d for both", directory, owner.Uid, owner.Gid, serviceID)
	}
}
