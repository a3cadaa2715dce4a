package config

import (
	"testing"

	"github.com/pelletier/go-toml/v2"
)

func FuzzValidFileSurvivesRewriting(f *testing.F) {
	const server = "name = 'a'\ngenesis = 'g'\nkey_file = 'k'\nlisten = ':1'\nreferees = [{name = 'r', address = 'h:1'}]\n"
	f.Add([]byte(server))
	f.Add([]byte(server + "data_directory = 'd'\napi_listen = ':2'\nrepair = {lost_after = '1h30m'}\n"))
	f.Add([]byte("genesis = 'g'\ncertificate = 'c'\nprivate_key = 'k'\nendpoints = ['[::1]:1']\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, pair := range [][2]interface{ validate() error }{{new(Referee), new(Referee)},
			{new(Coordinator), new(Coordinator)}, {new(Profile), new(Profile)}} {
			if decodeStrictly(content, pair[0]) != nil || pair[0].validate() != nil {
				continue
			}
			rewritten, err := toml.Marshal(pair[0])
			if err != nil || decodeStrictly(rewritten, pair[1]) != nil || pair[1].validate() != nil {
				t.Fatalf("%q is a valid %T, but its rewritten form %q is not; error %v", content, pair[0], rewritten, err)
			}
		}
	})
}
