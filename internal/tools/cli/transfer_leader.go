package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"
)

func newTransferLeaderCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "transfer-leader [NAME]", Args: cobra.MaximumNArgs(1),
		Short: "Move leadership to a replica, by default the fastest other one"}
	return newRequestCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		leader, err := call.client.TransferLeader(ctx, cmp.Or(call.arguments...))
		if err != nil {
			return err
		}
		if call.json {
			return json.NewEncoder(call.stdout).Encode(map[string]string{"leader": leader})
		}
		_, err = fmt.Fprintf(call.stdout, "%s is the leader.\n", leader)
		return err
	})
}
