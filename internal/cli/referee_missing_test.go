package cli

import (
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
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
