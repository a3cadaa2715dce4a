package auditlog

import (
	"encoding/json"
	"testing"
)

func TestSequenceSurvivesADoublePrecisionParser(t *testing.T) {
	encoded, err := json.Marshal(Event{Kind: KindReplacement, Sequence: 1<<62 + 1})
	var fields map[string]any
	if err != nil || json.Unmarshal(encoded, &fields) != nil || fields["sequence"] != "4611686018427387905" {
		t.Errorf("the sequence is %#v, with error %v", fields["sequence"], err)
	}
}

func TestSequenceIsReadAsAStringOrANumber(t *testing.T) {
	for _, sequence := range []string{`"4611686018427387905"`, `4611686018427387905`} {
		var event Event
		err := json.Unmarshal([]byte(`{"kind":"replacement","sequence":`+sequence+`}`), &event)
		if err != nil || event.Sequence != 1<<62+1 || event.Kind != KindReplacement {
			t.Errorf("sequence %s yields %+v, with error %v", sequence, event, err)
		}
	}
}
