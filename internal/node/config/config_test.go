package config

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const validOperator = `name = "operator-1"
genesis = "../genesis.json"
key_file = "/etc/keyforge/key.json"
data_directory = "data"

[log]
level = "warn"

[[referees]]
name = "referee-1"
address = "127.0.0.1:7400"

[[coordinators]]
name = "coordinator-1"
address = "[::1]:7410"
`

func writeTestFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "config.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPathsAreRelativeToTheFile(t *testing.T) {
	path := writeTestFile(t, "\uFEFF"+strings.ReplaceAll(validOperator, "\n", "\r\n"))
	operator, err := LoadOperator(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	actual := []string{operator.Genesis, operator.KeyFile, operator.DataDirectory}
	expected := []string{filepath.Join(path, "../../genesis.json"), "/etc/keyforge/key.json",
		filepath.Join(path, "../data")}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("paths are %q, expected %q", actual, expected)
	}
}

func TestProfileRoundTrip(t *testing.T) {
	path := writeTestFile(t, "")
	profile := &Profile{Genesis: "/g", Certificate: "/c", PrivateKey: "/k", AdministratorKeys: []string{"/a", "b"},
		Endpoints: []string{"localhost:1"}}
	if err := WriteFile(path, profile); err != nil {
		t.Fatal(err)
	}
	profile.AdministratorKeys[1] = filepath.Join(path, "../b")
	if loaded, err := LoadProfile(path); err != nil || !reflect.DeepEqual(loaded, profile) {
		t.Fatalf("loaded %+v, %v; expected %+v", loaded, err, profile)
	}
}

func TestFlagsOverrideEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("KEYFORGE_LOG_LEVEL", "error")
	t.Setenv("KEYFORGE_MAX_PROCS", "3")
	t.Setenv("KEYFORGE_TELEMETRY_LISTEN", "127.0.0.1:1")
	flags := NewFlags[Operator]()
	if err := errors.Join(flags["max-procs"].Set("4"), flags["telemetry-pprof"].Set("true")); err != nil {
		t.Fatal(err)
	}
	operator, err := LoadOperator(writeTestFile(t, validOperator), flags)
	if err != nil {
		t.Fatal(err)
	}
	if operator.Name != "operator-1" || operator.Log.Level != "error" || operator.MaxProcs != 4 ||
		!operator.Telemetry.Pprof {
		t.Fatalf("wrong precedence: %+v", operator.Node)
	}

	t.Setenv("KEYFORGE_MAX_PROCS", "many")
	if _, err := LoadOperator(writeTestFile(t, validOperator), nil); err == nil || !strings.Contains(err.Error(),
		"KEYFORGE_MAX_PROCS") {
		t.Fatalf("a malformed variable returned %v", err)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"data_directory", "data_dir", `line 4: unknown key "data_dir"`},
		{"level", "verbosity", `line 7: unknown key "log.verbosity"`},
		{`"warn"`, `"loud"`, `log.level is "loud"`},
		{`level = "warn"`, `format = "xml"`, `log.format is "xml"`},
		{`"data"`, `data`, "line 4, column"},
		{`"data"`, `7`, "line 4, column"},
		{`name = "operator-1"`, ``, "name is required"},
		{"127.0.0.1:7400", "127.0.0.1", `referees[0].address is "127.0.0.1"`},
		{"127.0.0.1:7400", "127.0.0.1:70000", "at most 65535"},
		{"[[coordinators]]\nname = \"coordinator-1\"", "[[referees]]\nname = \"referee-1\"",
			`referees lists "referee-1" twice`},
		{"[[coordinators]]", "[[referees]]", "coordinators is empty"},
		{"[log]", "source_host = \"eth0\"\n[log]", "expected an IP address"},
		{"[log]", "[telemetry]\npprof = true\n[log]", "requires telemetry.listen"},
		{"[log]", strings.Repeat("#", MaxFileSize), "exceeds the size limit"},
	} {
		path := writeTestFile(t, strings.Replace(validOperator, test.old, test.new, 1))
		if _, err := LoadOperator(path, nil); err == nil || !strings.Contains(err.Error(), test.expected) ||
			!strings.Contains(err.Error(), path) {
			t.Errorf("received %v, expected the path and %q", err, test.expected)
		}
	}
}

func TestDurationText(t *testing.T) {
	var duration Duration
	if err := duration.UnmarshalText([]byte("1m30s")); err != nil || time.Duration(duration) != 90*time.Second {
		t.Fatalf("parsed %v, %v", duration, err)
	}
	for _, text := range []string{"90", "-1s", ""} {
		if duration.UnmarshalText([]byte(text)) == nil {
			t.Errorf("accepted %q", text)
		}
	}
}

func FuzzDecodeOperator(f *testing.F) {
	f.Add([]byte(validOperator))
	f.Fuzz(func(t *testing.T, content []byte) {
		var operator Operator
		if decodeStrictly(content, &operator) == nil && operator.validate() == nil && len(operator.Referees) == 0 {
			t.Fatalf("accepted %q without a referee", content)
		}
	})
}

func TestURLIsRefusedAsAPathFromEverySource(t *testing.T) {
	requireRefusal := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
	_, err := LoadOperator(writeTestFile(t, strings.Replace(validOperator, `"data"`, `"s3://bucket/data"`, 1)), nil)
	requireRefusal(err, `data_directory starts with "s3:" like a URL`)
	_, err = LoadProfile(writeTestFile(t, `private_key = "pkcs11:token=a;object=b"`))
	requireRefusal(err, `private_key starts with "pkcs11:" like a URL`)
	_, err = LoadProfile(writeTestFile(t, `administrator_keys = ["a.pem", "pkcs11:token=a"]`))
	requireRefusal(err, `administrator_keys starts with "pkcs11:" like a URL`)
	_, err = LoadProfile("https://profiles.invalid/client.toml")
	requireRefusal(err, `starts with "https:" like a URL`)
	flags := NewFlags[Operator]()
	if err := flags["data-directory"].Set("gs://bucket"); err != nil {
		t.Fatal(err)
	}
	_, err = LoadOperator(writeTestFile(t, validOperator), flags)
	requireRefusal(err, `data_directory starts with "gs:" like a URL`)
	t.Setenv("KEYFORGE_KEY_FILE", "pkcs11:token=a")
	_, err = LoadOperator(writeTestFile(t, validOperator), nil)
	requireRefusal(err, `key_file starts with "pkcs11:" like a URL`)
}

func TestKubernetesServiceVariablesAreIgnored(t *testing.T) {
	for _, service := range []string{"KEYFORGE_", "KEYFORGE_REFEREE_1_"} {
		for _, suffix := range []string{"SERVICE_HOST", "SERVICE_PORT", "SERVICE_PORT_CLIENT_API", "PORT", "PORT_7400_TCP",
			"PORT_7400_TCP_PROTO", "PORT_7400_TCP_PORT", "PORT_53_UDP_ADDR"} {
			t.Setenv(service+suffix, "tcp://127.0.0.1:7400")
		}
	}
	if _, err := LoadOperator(writeTestFile(t, validOperator), nil); err != nil {
		t.Fatal(err)
	}
	for _, s := range append(listSettings(new(Referee)), listSettings(new(Operator))...) {
		if serviceVariablePattern.MatchString(s.getVariableName()) {
			t.Errorf("a Service can override the setting %s", s.key)
		}
	}
	t.Setenv("KEYFORGE_DATA_DIR", "data")
	if err := CheckEnvironment(); err == nil || !strings.Contains(err.Error(), "KEYFORGE_DATA_DIR") {
		t.Errorf("a misspelled variable has error %v, expected its name", err)
	}
}
