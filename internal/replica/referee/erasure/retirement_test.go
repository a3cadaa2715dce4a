package erasure_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRetiredOperatorKeepsItsKeyFileUntilABackupCoversItsReshares(t *testing.T) {
	for _, isImmediate := range []bool{false, true} {
		t.Run(fmt.Sprint("immediate=", isImmediate), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 8})
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
			key := c.GetKey(c.Leader, "vault")
			c.TakeBackup()
			id := key.Descriptor.Members[0].Operator
			name := c.Genesis.Operators[id].Name
			requireAdvice := func(expectedReason string, expectedEpochCount int) {
				t.Helper()
				c.Loop.Advance(time.Minute)
				status, problems := c.Operators[id].GetStatus(), fmt.Sprint(c.Leader.GetStatus().Problems)
				isListed := strings.Contains(problems, "must keep its key file until a recorded backup covers the "+
					"reshares: "+name)
				if status.Membership != "retired" || !strings.Contains(status.Reason, expectedReason) ||
					len(c.KeyFiles[name].Epochs) != expectedEpochCount || isListed != (expectedEpochCount > 0) ||
					status.KeyFileNeeded != isListed {
					t.Fatalf("the status is %+v and the problems are %s, expected %q", status, problems, expectedReason)
				}
			}
			c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: name, Immediate: isImmediate}))
			requireAdvice("may stop; keep the key file", 1)
			requireAdvice("until a recorded backup covers its reshares", 1)
			backup := c.TakeBackup()
			requireAdvice("destroy it", 0)

			c.RestoreBackup(backup)
			c.AcceptLoss()
			c.RequireSharing(c.ExportShares(key.Record.PublicKey), key.Record.PublicKey, 1, 4)
		})
	}
}
