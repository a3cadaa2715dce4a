package state

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func checkTenantSpelling(view *View, name string) error {
	var tenantNames []string
	for _, tenant := range view.Registry.ListTenants() {
		tenantNames = append(tenantNames, tenant.Name)
	}
	return checkSpelling(view, "tenant", name, tenantNames)
}

func checkOperatorSpelling(view *View, request *protocol.JoinRequest) error {
	var nodeNames, domainNames []string
	for _, party := range slices.Concat(view.Genesis.Referees, view.Genesis.Coordinators) {
		nodeNames = append(nodeNames, party.Name)
	}
	for _, operator := range view.Registry.Operators {
		nodeNames, domainNames = append(nodeNames, operator.Name), append(domainNames, operator.FailureDomain)
	}
	if err := checkSpelling(view, "node", request.Name, nodeNames); err != nil {
		return err
	}
	if view.Rules.RefusesSimilarNames && slices.Contains(nodeNames, request.Name) {
		return newRejection(ErrDuplicate, "a node named %s exists; join with another name", request.Name)
	}
	return checkSpelling(view, "failure domain", request.FailureDomain, domainNames)
}

// checkSpelling refuses a new spelling of one of existingNames, from protocol version 3.
func checkSpelling(view *View, kind, name string, existingNames []string) error {
	if !view.Rules.RefusesSimilarNames || slices.Contains(existingNames, name) {
		return nil
	}
	folded := protocol.FoldName(name)
	for _, existing := range existingNames {
		if protocol.FoldName(existing) == folded {
			return newRejection(ErrDuplicate, "%s differs from the %s %s only in case, separators or leading zeros",
				name, kind, existing)
		}
	}
	return nil
}
