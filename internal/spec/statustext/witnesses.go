package statustext

import keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"

// Witnesses summarizes the witness set of a status.
type Witnesses struct {
	MemberCount, HealthyCount int
	// UnhealthyNames holds the other members, by their health.
	UnhealthyNames map[keyforgev1.WitnessHealth][]string
}

// SummarizeWitnesses returns a zero MemberCount before protocol version 6.
func SummarizeWitnesses(status *keyforgev1.GetStatusResponse) Witnesses {
	summary := Witnesses{UnhealthyNames: make(map[keyforgev1.WitnessHealth][]string)}
	for _, operator := range status.GetOperators() {
		switch health := operator.GetWitnessHealth(); health {
		case keyforgev1.WitnessHealth_WITNESS_HEALTH_UNSPECIFIED:
			continue
		case keyforgev1.WitnessHealth_WITNESS_HEALTH_HEALTHY:
			summary.HealthyCount++
		default:
			summary.UnhealthyNames[health] = append(summary.UnhealthyNames[health], operator.GetName())
		}
		summary.MemberCount++
	}
	return summary
}
