package cluster_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestUnitsLetAKeyCommandReachALocalDevice(t *testing.T) {
	paths := protocoltest.Require(filepath.Glob("../../../deploy/systemd/*.service"))
	if len(paths) == 0 {
		t.Fatal("deploy/systemd has no unit")
	}
	for _, path := range paths {
		unit := protocoltest.Require(os.ReadFile(path))
		if regexp.MustCompile(`(?m)^(PrivateDevices|DevicePolicy|DeviceAllow)=`).Match(unit) ||
			!regexp.MustCompile(`(?m)^RestrictAddressFamilies=.*AF_NETLINK`).Match(unit) {
			t.Errorf("%s restricts devices or netlink", path)
		}
	}
}
