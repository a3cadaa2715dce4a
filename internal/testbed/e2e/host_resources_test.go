//go:build linux

package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestIdleConnectionsLeaveAReplicaTheDescriptorsOfItsStorage(t *testing.T) {
	const descriptorLimit, storageDescriptorCount, leakedCount = 1024, 300, 1100
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, node := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)[0]
	key := protocoltest.Require(l.createKey(0))
	requireNoError(t, c.KillNodes([]*cluster.Node{node}))
	startWithLimit := func(limit int) *nodeProcess {
		process := &nodeProcess{Cmd: exec.CommandContext(ctx, "sh", append([]string{"-c",
			fmt.Sprintf(`ulimit -n %d; exec "$0" "$@"`, limit)}, node.GetCommand(programs.Keyforge)...)...)}
		process.Stderr = &process.output
		requireNoError(t, process.Start())
		t.Cleanup(process.killAndWait)
		return process
	}
	startWithLimit(storageDescriptorCount).requireFailure(t, "the limit on open files is 300")
	process := startWithLimit(descriptorLimit)
	waitUntilSuccess(t, ctx, func() error { return node.CheckReadiness(ctx) })
	waitForOutput(t, ctx, c, "the limit on open files is too low on "+node.Name, "status")

	settings := identitytest.NewClientConfig(
		protocoltest.Require(client.LoadProfile(c.GetProfilePath())).Certificate.GetTLSCertificate(),
		[]signature.PublicKey{c.Genesis.Referees[0].Key})
	settings.NextProtos = nil
	var connections []net.Conn
	for range leakedCount {
		connection, err := (&tls.Dialer{Config: settings}).DialContext(ctx, "tcp", node.APIAddress)
		requireNoError(t, err)
		defer connection.Close()
		_, writeError := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: referee\r\n\r\n", apilink.ProbePath)
		_, readError := connection.Read(make([]byte, 1))
		requireNoError(t, errors.Join(writeError, readError))
		connections = append(connections, connection)
	}
	// The kernel's queue of each listener holds the connections that it does not accept.
	for _, address := range slices.Repeat([]string{node.TelemetryAddress, node.Address}, 400) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		requireNoError(t, err)
		connections = append(connections, connection)
	}
	openCount := len(protocoltest.Require(os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.Process.Pid))))
	if openCount > descriptorLimit-storageDescriptorCount {
		t.Errorf("the replica has %d of %d descriptors open, expected %d free ones", openCount, descriptorLimit,
			storageDescriptorCount)
	}
	for _, connection := range connections[leakedCount:] {
		connection.Close()
	}
	defer time.AfterFunc(time.Minute, func() { connections[0].Close() }).Stop()
	if _, err := io.Copy(io.Discard, connections[0]); errors.Is(err, net.ErrClosed) {
		t.Error("the replica has not closed the oldest connection")
	}
	requireServiceResumes(t, ctx, c, key)
	waitUntilSuccess(t, ctx, func() error { return node.CheckReadiness(ctx) })
}

func TestOperatorsWithIrreplaceableKeyFilesWarnAndKeepSigning(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, operators := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)
	affected, spendingKey := operators[:11], ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	protocoltest.Require(c.Administrator.EnrollCredentials(ctx, client.Enrollment{
		SpendingKey: client.NewPrivateKey(spendingKey),
		RecoveryKey: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public()}))
	key := protocoltest.Require(l.createKey(0))
	requireValidShares(t, ctx, c, key)
	// Unlike a read-only directory or a mount point, a lock file that cannot be opened needs no particular user.
	for _, node := range affected {
		requireNoError(t, errors.Join(os.Remove(node.KeyFile+".lock"), os.Symlink("missing/lock", node.KeyFile+".lock")))
	}
	hasWarning := func(status *control.Status) bool {
		return strings.Contains(fmt.Sprint(status.Warnings), "the key file cannot be replaced")
	}
	l.restartNodes(affected[0])
	if status := protocoltest.Require(control.NewClient(affected[0].DataDirectory).GetStatus(ctx)); !hasWarning(status) {
		t.Fatalf("the restarted operator has the warnings %q, expected one for its key file", status.Warnings)
	}
	waitForOutput(t, ctx, c, "the key file cannot be replaced on "+affected[0].Name+",", "status")

	// The other ten learn it only from their failed rotations.
	requireNoError(t, l.runAdmin("rotate-pool"))
	for _, node := range affected {
		l.waitForStatus(node, func(status *control.Status) bool { return hasWarning(status) && status.CurrentEpoch == 1 })
	}
	l.requireSignature(key, spendingKey)

	for _, node := range affected {
		requireNoError(t, os.Remove(node.KeyFile+".lock"))
	}
	for _, node := range affected {
		l.waitForStatus(node, func(status *control.Status) bool { return !hasWarning(status) && status.CurrentEpoch == 2 })
	}
	l.requireSignature(key, spendingKey)
}
