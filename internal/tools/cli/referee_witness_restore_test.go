package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
)

func TestRefusedFenceSignersAdviseANewFenceAndNoLastResort(t *testing.T) {
	report := &refereed.WitnessReport{Refusal: errors.Join(recovery.ErrUnprovable, recovery.ErrFenceSigners), KeptSize: 2}
	text := newUnprovableError(report, "data").Error()
	if !strings.Contains(text, "referee fence --authority") || strings.Contains(text, "--accept-loss") {
		t.Errorf("the error is %q, expected the advice of --authority and none of --accept-loss", text)
	}
}

func TestRestoreNamesTheAddressThatOperatorsDial(t *testing.T) {
	settings := &config.Referee{Node: config.Node{Name: "referee-2"}, Listen: ":7400", Referees: []config.Peer{
		{Name: "referee-1", Address: "10.0.1.1:7400"}, {Name: "referee-2", Address: "10.0.1.2:7400"}}}
	if address, expected := getOwnAddress(settings), "10.0.1.2:7400"; address != expected {
		t.Errorf("the address is %q, expected %q", address, expected)
	}
}
