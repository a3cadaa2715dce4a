package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// selectionSuffix names an empty file. If it exists, the node has seen the selection of protocol.LatestVersion, and no
// replicas can make it run the previous program again.
var selectionSuffix = fmt.Sprint(".version-", protocol.LatestVersion)

// supervisorVariable is in the environment of a previous program, with the protocol version of its supervisor. It lacks
// the prefix KEYFORGE_, because earlier releases refuse such a variable.
const supervisorVariable = "SUPERVISING_KEYFORGE_PROTOCOL_VERSION"

// checkSupervisorVersion fails if this release has been started as its own previous program.
func checkSupervisorVersion() error {
	if os.Getenv(supervisorVariable) != fmt.Sprint(protocol.LatestVersion) {
		return nil
	}
	return fmt.Errorf("previous_program names a program of protocol version %d, expected the earlier release that the "+
		"replicas run", protocol.LatestVersion)
}

func storeSelection(node *config.Node) error {
	return fileio.ReplaceFile(getNodeFilePath(node, selectionSuffix), nil, 0o644)
}

// previousProgram is the keyforge program of an earlier release, with the configuration of this node.
type previousProgram struct {
	path     string
	role     cluster.Role
	node     *config.Node
	referees []config.Peer
	// configuration includes the values of flags and environment variables. It omits previous_program. It must
	// also omit any new setting, because every release refuses a key, flag or variable that it does not know.
	configuration []byte
	logOutput     io.Writer
}

// newPreviousProgram returns nil if settings names no previous program, or if the node has stored the selection.
func newPreviousProgram(settings any, logOutput io.Writer) (_ *previousProgram, err error) {
	p := &previousProgram{logOutput: logOutput}
	switch original := settings.(type) {
	case *config.Operator:
		file := *original
		p.path, p.role, p.node, p.referees = file.PreviousProgram, cluster.RoleOperator, &file.Node, file.Referees
		file.PreviousProgram, settings = "", &file
	case *config.Coordinator:
		file := *original
		p.path, p.role, p.node, p.referees = file.PreviousProgram, cluster.RoleCoordinator, &file.Node, file.Referees
		file.PreviousProgram, settings = "", &file
	}
	if p.path == "" {
		return nil, nil
	}
	if _, err := os.Stat(getNodeFilePath(p.node, selectionSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if p.path, err = filepath.Abs(p.path); err == nil {
		_, err = exec.LookPath(p.path)
	}
	if err != nil {
		return nil, fmt.Errorf("previous_program: %w", err)
	}
	p.configuration, err = config.EncodeResolved(settings)
	return p, err
}

// runProgram returns once the program has exited. It sends SIGTERM when ctx ends.
func (p *previousProgram) runProgram(ctx context.Context) error {
	node := &cluster.Node{Name: p.node.Name, Role: p.role, Config: "/dev/stdin"}
	arguments := node.GetCommand(p.path)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(p.configuration), p.logOutput, p.logOutput
	isSetting := func(variable string) bool { return strings.HasPrefix(variable, "KEYFORGE_") }
	command.Env = append(slices.DeleteFunc(os.Environ(), isSetting),
		fmt.Sprint(supervisorVariable, "=", protocol.LatestVersion))
	process, err := cluster.StartProcess(node, command)
	if err != nil {
		return fmt.Errorf("previous_program: %w", err)
	}
	select {
	case <-ctx.Done():
		return process.Stop()
	case <-process.Exited:
	}
	if !process.State.Success() {
		return fmt.Errorf("previous_program %s exited (%s)", p.path, process.State)
	}
	return nil
}
