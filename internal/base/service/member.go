package service

// Liveness is gossip's verdict on a member.
type Liveness string

// The verdicts.
const (
	Alive   Liveness = "alive"
	Suspect Liveness = "suspect"
	Dead    Liveness = "dead"
	Left    Liveness = "left"
)

// Member is one element of GET /v1/members.
type Member struct {
	Name  string   `json:"name"`
	Role  Role     `json:"role"`
	State Liveness `json:"state"`
	// Zone is empty for a member without --zone, and below feature level 4.
	Zone string `json:"zone,omitempty"`
	// Phi is nil unless the reporting member observes this one.
	Phi *float64 `json:"phi"`
	// Address is the advertised host:port of the native protocol (TCP) and of gossip (UDP).
	Address string `json:"address"`
	HTTPURL string `json:"http_url"`
	// KafkaAddress is empty unless the member serves Kafka clients.
	KafkaAddress string `json:"kafka_address,omitempty"`
	// Accusations explain a Suspect or Dead state.
	Accusations []SuspicionReport `json:"accusations,omitempty"`
	// Impairments name what is wrong with a live member. They do not change State.
	Impairments []Impairment `json:"impairments,omitempty"`
}

// SuspicionReport is one member's evidence against another.
type SuspicionReport = struct {
	Accuser string `json:"accuser"`
	Reason  string `json:"reason"`
}

// Roles and LivenessStates list all values, in the order of tables.
var (
	Roles          = []Role{RoleVoter, RoleFollower, RoleGateway}
	LivenessStates = []Liveness{Alive, Suspect, Dead, Left}
)

// CountMembers counts members by role and state.
func CountMembers(members []Member) map[Role]map[Liveness]int {
	counts := map[Role]map[Liveness]int{}
	for _, member := range members {
		if counts[member.Role] == nil {
			counts[member.Role] = map[Liveness]int{}
		}
		counts[member.Role][member.State]++
	}
	return counts
}
