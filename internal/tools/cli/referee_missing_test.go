package cli

import (
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestRecordThatOnlyTheSecondReplicaListsIsAdded(t *testing.T) {
	newResponse := func(descriptions ...string) *keyforgev1.ListMissingKeysResponse {
		response := new(keyforgev1.ListMissingKeysResponse)
		for _, description := range descriptions {
			response.Records = append(response.Records, &keyforgev1.MissingRecord{Description: description})
		}
		return response
	}
	missing := newResponse("rejected")
	mergeMissingRecords(missing, newResponse("omitted", "rejected"))
	if records := missing.GetRecords(); len(records) != 2 || records[1].GetDescription() != "omitted" {
		t.Errorf("the records are %v, expected the rejected and the omitted one", records)
	}
}

func TestRecoveryNeedsTheResponseOfAnHonestOperator(t *testing.T) {
	genesis := &protocol.Genesis{CommitteeSize: 31, Threshold: 21}
	for responseCount, isAccepted := range map[uint32]bool{0: false, 10: false, 11: true} {
		err := checkResponseCount(&keyforgev1.ListMissingKeysResponse{RespondingOperatorCount: responseCount}, genesis,
			new(recoverFlags))
		if (err == nil) != isAccepted {
			t.Errorf("the error for %d responses is %v, expected isAccepted = %t", responseCount, err, isAccepted)
		}
	}
}

func TestRecoveryNeedsAQuorumOfResponsesOrAnOverride(t *testing.T) {
	genesis := &protocol.Genesis{CommitteeSize: 31, Threshold: 21}
	for _, test := range []struct {
		flags         recoverFlags
		requiredCount uint32
	}{
		{recoverFlags{}, 28},
		{recoverFlags{acceptedResponseCount: 40}, 28},
		{recoverFlags{acceptedResponseCount: 18}, 18},
		{recoverFlags{acceptedResponseCount: 5}, 11},
		{recoverFlags{acceptsErasedSecrets: true}, 11},
	} {
		for responseCount, isAccepted := range map[uint32]bool{test.requiredCount - 1: false, test.requiredCount: true} {
			missing := &keyforgev1.ListMissingKeysResponse{OperatorCount: 45, RespondingOperatorCount: responseCount}
			if err := checkResponseCount(missing, genesis, &test.flags); (err == nil) != isAccepted {
				t.Errorf("the error for %d responses and %+v is %v, expected isAccepted = %t", responseCount, test.flags,
					err, isAccepted)
			}
		}
	}
}

func TestAbandonedRecordIsNotAnnouncedAsReinstated(t *testing.T) {
	missing := &keyforgev1.ListMissingKeysResponse{Records: []*keyforgev1.MissingRecord{
		{Description: "added tenant", Abandoned: true}, {Description: "revoked auditor"}}}
	current, abandoned, _ := strings.Cut(formatMissingRecords(missing), "An earlier recovery")
	if strings.Contains(current, "added tenant") || !strings.Contains(current, "revoked auditor") ||
		!strings.Contains(abandoned, "added tenant") || strings.Contains(abandoned, "revoked auditor") {
		t.Errorf("the sections are %q and %q, expected one record in each", current, abandoned)
	}
	missing.Serving = true
	if text := formatMissingRecords(missing); strings.Count(text, "\n") != 3 {
		t.Errorf("the text after the recovery is %q, expected one heading and both records", text)
	}
}
