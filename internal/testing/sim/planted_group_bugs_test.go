package sim

import "testing"

// plantedGroupBugs break the rules of the Kafka coordinator. Each must fail the named test of its package.
var plantedGroupBugs = map[string]plantedBug{
	"TestNextCoordinatorKeepsTheGenerationAndTheAssignments": {"assignments-are-not-stored", "api/kafka/group/sync.go",
		"g.storeGroup() != nil", "false"},
	"TestRebalanceDeliversAssignmentsAndFencesTheOldGeneration": {"generation-is-not-stored", "api/kafka/group/rebalance.go",
		"err := g.storeGroup()", "err := error(nil)"},
	"TestRestartedStaticConsumerKeepsItsAssignmentAndFencesItsPredecessor": {"static-replacement-is-not-stored", "api/kafka/group/join.go",
		"err := g.storeGroup()", "err := error(nil)"},
	"TestFormerCoordinatorRemovesNoConsumer": {"next-coordinator-leaves-the-entry", "api/kafka/group/storage.go",
		"entry.CoordinatorName == config.Name", "true"},
	"TestOutdatedGroupAnswersNoRequest": {"outdated-group-assigns", "api/kafka/group/sync.go",
		"bool { return false }", "bool { return true }"},
	"TestCoordinatorThatStopsDuringARebalanceKeepsItsConsumers": {"stopping-coordinator-removes-consumers", "api/kafka/group/rebalance.go",
		" && !c.isStored }", " }"},
}

func checkPlantedGroupBugs(t *testing.T) {
	for testName, bug := range plantedGroupBugs {
		requireFailureOfMutant(t, bug, "../api/kafka/group", testName)
	}
}
