package cli

import (
	"errors"
	"strings"
	"testing"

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
