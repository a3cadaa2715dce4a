package localcluster

import (
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// RolesByTarget lists the roles among which each target of a fault selects.
var RolesByTarget = map[scenario.Target][]cluster.Role{
	scenario.RefereeLeader:   {cluster.RoleReferee},
	scenario.RefereeFollower: {cluster.RoleReferee},
	scenario.RefereeAll:      {cluster.RoleReferee},
	scenario.Coordinator:     {cluster.RoleCoordinator},
	scenario.Worker:          {cluster.RoleWorker},
	scenario.Operator:        {cluster.RoleOperator},
	scenario.FailureDomain:   {cluster.RoleOperator},
	scenario.All:             {cluster.RoleReferee, cluster.RoleCoordinator, cluster.RoleWorker, cluster.RoleOperator},
}
