package chaos

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// clientsName stands for the load generator as a peer in network faults.
const clientsName = "clients"

// selector names members of a running cluster.
type selector func(r *run) []string

// selectVoters names voters by letter. A leads when the first step runs; B to E are the others.
func selectVoters(letters string) selector {
	return func(r *run) (names []string) {
		for _, letter := range letters {
			names = append(names, r.voterNames[letter-'A'])
		}
		return names
	}
}

// selectFirst names the first count members of role, or all if there are fewer.
func selectFirst(role service.Role, count int) selector {
	return func(r *run) []string {
		names := r.listNames(role)
		return names[:min(count, len(names))]
	}
}

// selectFraction names one in divisor of the members of role, rounded up.
func selectFraction(role service.Role, divisor int) selector {
	return func(r *run) []string { return selectFirst(role, (len(r.listNames(role))+divisor-1)/divisor)(r) }
}

// selectLeader names the leader of the highest term that a voter has reported.
func selectLeader(r *run) []string {
	leaderships := r.load.ListLeaderships()
	return []string{leaderships[len(leaderships)-1].Leader}
}

func selectNames(names ...string) selector { return func(*run) []string { return names } }

func selectAllMembers(r *run) []string { return r.cluster.ListMembers().ListNames() }

func selectMembersAndClients(r *run) []string { return append(selectAllMembers(r), clientsName) }

// selectUnion takes selectors that have no member in common.
func selectUnion(selectors ...selector) selector {
	return func(r *run) (names []string) {
		for _, current := range selectors {
			names = append(names, current(r)...)
		}
		return names
	}
}

// selectHosts names every member that shares an IP address with one of members.
func selectHosts(members selector) selector {
	return func(r *run) []string {
		hosts := r.listIPs(members(r))
		return filterNames(selectAllMembers(r), func(name string) bool { return slices.Contains(hosts, r.listIPs([]string{name})[0]) })
	}
}

func (r *run) listNames(role service.Role) []string {
	return r.cluster.ListMembers().FilterByRole(role).ListNames()
}

// filterNames returns a new list of the names for which isKept is true.
func filterNames(names []string, isKept func(name string) bool) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isKept(name) })
}

func subtractNames(names, removed []string) []string {
	return filterNames(names, func(name string) bool { return !slices.Contains(removed, name) })
}
