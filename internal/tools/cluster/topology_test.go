package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

const testTopology = `committee_size = 4
threshold = 3
administrators = [{name = "a", certificate = "a.crt"}, {name = "b", certificate = "b.crt"},
  {name = "c", certificate = "c.crt"}]
tenants = [{name = "t", certificate = "t.crt"}]
machines = [
  {name = "r1", host = "r1.example", referee = true, coordinators = 2},
  {name = "r2", host = "r2.example", referee = true},
  {name = "r3", host = "r3.example", referee = true},
  {name = "r4", host = "r4.example", referee = true},
  {name = "r5", host = "r5.example", referee = true, first_port = 9000},
  {name = "packed", join_requests = ["operator-[0-3].join.json"]},
]
`

// prepareInputs fills a new working directory with certificates and join requests, and returns the
// clients' keys. Operators 0 to 3 have distinct failure domains; operator 4 shares that of operator 0.
func prepareInputs(t *testing.T) map[string]*signature.PrivateKey {
	t.Chdir(t.TempDir())
	keys := make(map[string]*signature.PrivateKey)
	for _, name := range []string{"a", "b", "c", "t"} {
		credentials, err := identity.CreateClientCredentials(name, name+".crt", name+".key")
		if err != nil {
			t.Fatal(err)
		}
		keys[name] = credentials.Key
	}
	for index := range 5 {
		request := protocol.NewJoinRequest(fmt.Sprint("operator-", index), fmt.Sprint("domain-", index%4),
			identity.GenerateKeyFile().SigningKey)
		err := writeJSON(request, request.Name+".join.json", ".")
		request.FailureDomain = "altered"
		if err := errors.Join(err, writeJSON(request, "altered.join.json", ".")); err != nil {
			t.Fatal(err)
		}
	}
	return keys
}

func loadTestTopology(t *testing.T, replacements ...string) (*Topology, error) {
	if err := os.WriteFile("topology.toml", []byte(strings.NewReplacer(replacements...).Replace(testTopology)),
		0o600); err != nil {
		t.Fatal(err)
	}
	return LoadTopology("topology.toml")
}

func TestLoadTopologyNamesTheProblem(t *testing.T) {
	prepareInputs(t)
	for _, test := range []struct{ old, new, expected string }{
		{"[0-3]", "[0-2]", "the pool has 3 operators, a committee needs 4"},
		{"[0-3]", "[0124]", "set accept_failure_domain_risk = true"},
		{"[0-3]", "[7]", "matches no file"},
		{`.json"]`, `.json", "operator-1.join.json"]`, `node name "operator-1"`},
		{`.json"]`, `.json", "altered.join.json"]`, "invalid signature"},
		{`.json"]`, `.json", "a.crt"]`, "a.crt is not a join request"},
		{"referee = true, coordinators", "coordinators", "4 referees, expected 5"},
		{", coordinators = 2", "", "no coordinators"},
		{"r2.example", "r1.example", "address r1.example:7400"},
		{"r2.example", "r2.example:80", "without a port"},
		{`host = "r2.example", `, "", "host is required"},
		{`"r2"`, `"r1"`, `machine name "r1"`},
		{`"r2"`, `"../r2"`, "must start with an ASCII letter"},
		{`"t.crt"}`, `"t.crt"}, {name = "T", certificate = "a.crt"}`, `"t" and "T" differ only in case`},
		{"first_port = 9000", `worker_of = "packed"`, "expected the name of a machine with referee = true"},
		{`"packed", `, `"packed", worker_of = "r1", `, "host is required"},
		{"9000", "65500", "would exceed 65535"},
		{"first_port", "port", "unknown key"},
		{"t.crt", "t.key", `certificate of "t"`},
	} {
		_, err := loadTestTopology(t, test.old, test.new)
		expectError(t, err, test.expected)
	}
	if _, err := loadTestTopology(t, "[0-3]", "[0124]", "threshold = 3",
		"threshold = 3\naccept_failure_domain_risk = true"); err != nil {
		t.Errorf("the accepted risk was refused: %v", err)
	}
}

func TestWriteBundles(t *testing.T) {
	keys := prepareInputs(t)
	topology, err := loadTestTopology(t)
	if err != nil {
		t.Fatal(err)
	}
	proposal := topology.Propose()
	approval := protocoltest.Require(proposal.Approve(keys["c"]))
	for expected, approvals := range map[string][]*Proposal{
		"the quorum is 2":             {approval},
		"two approvals are from c":    {approval, approval},
		"is not an administrator's":   {approval, protocoltest.Require(proposal.Approve(keys["t"]))},
		"a approved another proposal": {approval, protocoltest.Require(topology.Propose().Approve(keys["a"]))},
		"0 signatures for 4":          {approval, proposal},
	} {
		expectError(t, topology.WriteBundles("output", approvals), expected)
		if _, err := os.Stat("output"); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("a refused run left its output: %v", err)
		}
	}

	approvals := []*Proposal{approval, protocoltest.Require(proposal.Approve(keys["a"]))}
	changed := *topology
	changed.AdministratorQuorum, changed.Tenants = 1, nil
	changed.Administrators = slices.Concat(topology.Administrators, topology.Tenants)
	expectError(t, changed.WriteBundles("output", approvals), "differs in administrator_quorum, administrators, tenants;")
	if err := topology.WriteBundles("output", approvals); err != nil {
		t.Fatal(err)
	}
	expectError(t, topology.WriteBundles("output", approvals), "already exists")
	genesis, err := ReadUnsignedGenesis(filepath.Join("output", GenesisFileName))
	if err != nil {
		t.Fatal(err)
	}
	genesis.Sign(keys["a"], keys["c"])
	if err := errors.Join(writeJSON(genesis.Approvals[0], "a.json", "."), writeJSON(genesis.Approvals[1], "c.json", "."),
		CompleteGenesis("output", []string{"c.json", "a.json"})); err != nil {
		t.Fatal(err)
	}
	expectError(t, CompleteGenesis("output", []string{"a.json"}), "1 signatures, expected at least 2")
	var nodes []*Node
	for _, machine := range topology.Machines {
		// A bundle works wherever it is copied.
		if err := os.Rename(filepath.Join("output", BundlesDirectoryName, machine.Name), machine.Name); err != nil {
			t.Fatal(err)
		}
		bundle, err := OpenBundle(machine.Name)
		if err != nil {
			t.Fatal(err)
		}
		bundle.Close()
		nodes = append(nodes, bundle.Nodes...)
	}
	if len(nodes) != 5+2+4 {
		t.Fatalf("the bundles hold %d nodes", len(nodes))
	}
	checkConfigs(t, nodes)
	for _, node := range nodes {
		if _, err := os.Stat(node.KeyFile); (err == nil) == (node.Role == RoleOperator) {
			t.Errorf("%s: stat of the key file returned %v; only referees and coordinators get one", node.Name, err)
		}
	}
}

func TestBundlesListEachWorkerForItsReplica(t *testing.T) {
	keys := prepareInputs(t)
	topology := protocoltest.Require(loadTestTopology(t, `"packed", `,
		`"packed", host = "p.example", worker_of = "r2", `))
	proposal := topology.Propose()
	approvals := []*Proposal{protocoltest.Require(proposal.Approve(keys["a"])),
		protocoltest.Require(proposal.Approve(keys["b"]))}
	if err := topology.WriteBundles("output", approvals, keys["a"], keys["b"]); err != nil {
		t.Fatal(err)
	}
	const name = "referee-2-worker-01"
	worker := protocoltest.Require(config.LoadWorker("output/machines/packed/workers/"+name+"/config.toml", nil))
	replica := protocoltest.Require(config.LoadReferee("output/machines/r2/referees/referee-2/config.toml", nil))
	delegation := protocoltest.Require(config.ReadDelegations(replica.WorkerDirectory))[name]
	key := protocoltest.Require(identity.ReadKeyFile(worker.KeyFile)).SigningKey.GetPublicKey()
	if worker.Replica != replica.Name || delegation.Key != key || delegation.Address != "p.example:7404" ||
		!delegation.HasConsent(protocoltest.Require(config.LoadGenesis(replica.Genesis)), 1) {
		t.Fatalf("the delegation is %+v, expected that of %+v", delegation, worker)
	}
}
