package authority

import "slices"

// RecordSharedHosts marks hosts as names that several members may have, such as a load balancer's. IssueCredentials saves them.
func (a *Authority) RecordSharedHosts(hosts []string) {
	shared := append(append([]string{}, a.listSharedHosts()...), hosts...) // It is never nil.
	slices.Sort(shared)
	a.state.SharedHosts = slices.Compact(shared)
}

// ListInheritedHosts returns the shared hosts that member has already. A new member gets those of its role, or all if it is that role's first.
func (a *Authority) ListInheritedHosts(member Member) []string {
	sources := a.state.Members
	if index := slices.IndexFunc(sources, func(known Member) bool { return known.Name == member.Name }); index >= 0 {
		sources = sources[index : index+1]
	} else if peers := slices.DeleteFunc(a.ListMembers(), func(known Member) bool { return known.Role != member.Role }); len(peers) > 0 {
		sources = peers
	}
	return slices.DeleteFunc(a.listSharedHosts(), func(host string) bool {
		return slices.Contains(member.Hosts, host) || !slices.ContainsFunc(sources, func(source Member) bool { return slices.Contains(source.Hosts, host) })
	})
}

// listSharedHosts infers the list for a file without one. There, a member's own host is its last, if it has one.
func (a *Authority) listSharedHosts() []string {
	if a.state.SharedHosts != nil {
		return slices.Clone(a.state.SharedHosts)
	}
	var shared []string
	for _, member := range a.state.Members {
		for index, host := range member.Hosts {
			lacksHost := func(other Member) bool { return !slices.Contains(other.Hosts, host) }
			if index < len(member.Hosts)-1 || len(a.state.Members) > 1 && !slices.ContainsFunc(a.state.Members, lacksHost) {
				shared = append(shared, host)
			}
		}
	}
	slices.Sort(shared)
	return slices.Compact(shared)
}
