package record

import (
	"slices"
	"testing"
)

func TestRecoveryOverridesCombineAndNameNoReplica(t *testing.T) {
	lossy, intact := &RecoverReferee{RestartTerm: 1}, &RecoverReferee{Intact: []string{"a", "b", "c"}}
	lossy.AddOverride(ErasedSecretsOverride)
	if _, isSet := lossy.GetAcceptedResponseCount(); isSet {
		t.Error("the override for erased secrets sets a response count")
	}
	lossy.SetAcceptedResponseCount(18)
	if count, isSet := lossy.GetAcceptedResponseCount(); count != 18 || !isSet || len(lossy.ListIntactReplicas()) > 0 {
		t.Errorf("the response count is %d, and the intact replicas are %q", count, lossy.ListIntactReplicas())
	}
	intact.AddOverride(LostEntriesOverride)
	if names := intact.ListIntactReplicas(); !slices.Equal(names, []string{"a", "b", "c"}) {
		t.Errorf("the intact replicas are %q", names)
	}
}
