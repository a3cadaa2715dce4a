package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

func TestFilesThatRootCreatesBelongToTheService(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("requires root")
	}
	const serviceID = 1234
	directory := t.TempDir()
	keyPath := filepath.Join(directory, "keys", "operator", "key.json")
	err := errors.Join(
		os.Chown(directory, serviceID, serviceID),
		identity.CreateKeyFile(keyPath, identity.GenerateKeyFile()),
		protocoltest.Require(pebblekv.Open(filepath.Join(directory, "data", "state"), pebblekv.Options{})).Close(),
		protocoltest.Require(control.Listen(filepath.Join(directory, "data"))).Close(),
	)
	protocoltest.Require(new(identity.KeyWrapper).UpdateKeyFile(keyPath, func(*identity.KeyFile) error { return nil }))
	walkErr := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != serviceID || owner.Gid != serviceID {
			t.Errorf("%s has owner %d:%d, expected %d for both", path, owner.Uid, owner.Gid, serviceID)
		}
		return nil
	})
	if err := errors.Join(err, walkErr); err != nil {
		t.Fatal(err)
	}
}
