package config

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/alloctest"
)

const validReferee = `name = "referee-1"
genesis = "g"
key_file = "k"
data_directory = "d"
listen = "127.0.0.1:1"
api_listen = "127.0.0.1:2"
referees = [{name = "referee-1", address = "127.0.0.1:1"}]
`

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || len(err.Error()) > 1000 {
		t.Errorf("received %.300v, expected a short error with %q", fmt.Sprint(err), expected)
	}
}

func TestAmbiguousAndImplausibleSettingsAreRefused(t *testing.T) {
	for addition, expected := range map[string]string{
		"[repair]\nlost_after = 86400":           "line 9: repair.lost_after has no unit",
		"repair.lost_after = 86400000000000":     "line 8: repair.lost_after has no unit",
		"repair = {sample_interval = 1.5}":       "repair.sample_interval has no unit",
		"repair.LOST_AFTER = 86400":              `unknown key "repair.LOST_AFTER"`,
		"'repair.lost_after' = '1h'":             "unknown key",
		"certificate_renewal_interval = 24":      "certificate_renewal_interval has no unit",
		"certificate_renewal_interval = '9000h'": "is 9000h0m0s: expected 100ms to 8760h",
		"repair.lost_after = '24ms'":             "repair.lost_after is 24ms",
		"repair.sample_interval = '10ns'":        "repair.sample_interval is 10ns",
		"repair.rate = 9000000000000000000":      "repair.rate is 9000000000000000000",
		"min_free_disk_mb = 17592186044416":      "min_free_disk_mb is 17592186044416",
	} {
		_, err := LoadReferee(writeTestFile(t, validReferee+addition), nil)
		requireErrorText(t, err, expected)
	}
	referee, err := LoadReferee(writeTestFile(t, validReferee+"repair = {lost_after = '1s'}"), nil)
	if err != nil || time.Duration(referee.Repair.LostAfter) != time.Second {
		t.Errorf("loaded %+v with error %v, expected lost_after of 1s", referee, err)
	}
}

func TestRangesApplyToFlagsAndVariables(t *testing.T) {
	path, flags := writeTestFile(t, validOperator), NewFlags[Operator]()
	if err := flags["epoch-rotation-interval"].Set("3m"); err != nil {
		t.Fatal(err)
	}
	_, err := LoadOperator(path, flags)
	requireErrorText(t, err, "epoch_rotation_interval is 3m0s")
	t.Setenv("KEYFORGE_EPOCH_ROTATION_INTERVAL", "90ms")
	_, err = LoadOperator(path, nil)
	requireErrorText(t, err, "epoch_rotation_interval is 90ms")
}

func TestUnknownVariableIsRefused(t *testing.T) {
	path := writeTestFile(t, validOperator)
	for _, name := range []string{"KEYFORGE_REPAIR_LOST_AFTER", "KEYFORGE_PROFILE", "KEYFORGE_TEST_LOG"} {
		t.Setenv(name, "1h")
	}
	if _, err := LoadOperator(path, nil); err != nil {
		t.Fatal(err)
	}
	t.Setenv("KEYFORGE_DATA_DIR", "/data")
	_, err := LoadOperator(path, nil)
	requireErrorText(t, err, "KEYFORGE_DATA_DIR")
}

func TestUnknownKeysAreRefusedInBoundedMemory(t *testing.T) {
	var content strings.Builder
	for index := range 20_000 {
		fmt.Fprintf(&content, "key%d = 1\n", index)
	}
	path := writeTestFile(t, content.String())
	alloctest.RequireAtMost(t, 4<<20, func() {
		_, err := LoadProfile(path)
		requireErrorText(t, err, `line 1: unknown key "key0"`)
	})
}

func TestOnlyTheFirstInvalidListElementIsReported(t *testing.T) {
	_, err := LoadOperator(writeTestFile(t, "referees = ["+strings.Repeat("{},", 1000)+"]"), nil)
	requireErrorText(t, err, "referees[0].name is required")
	_, err = LoadProfile(writeTestFile(t, "endpoints = ["+strings.Repeat("'',", 1000)+"]"))
	requireErrorText(t, err, "endpoints[0]")
}
