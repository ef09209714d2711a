package cli

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/authority"
)

// memberFlags name the members that get credentials.
type memberFlags struct {
	entriesByRole map[service.Role]*[]string
	sharedHosts   []string
}

func addMemberFlags(command *cobra.Command) *memberFlags {
	f := &memberFlags{entriesByRole: map[service.Role]*[]string{}}
	for _, role := range service.Roles {
		f.entriesByRole[role] = command.Flags().StringSlice(string(role)+"s", nil, fmt.Sprintf("`NAME[=HOST],...` of %ss; HOST is where HTTPS clients reach one", role))
	}
	command.Flags().StringSliceVar(&f.sharedHosts, "hosts", nil, "`HOST,...` to add to each of these certificates, such as a load balancer's")
	return f
}

func (f *memberFlags) listMembers() (members []authority.Member, err error) {
	for _, role := range service.Roles {
		entries := *f.entriesByRole[role]
		// The same flags of `quorlog dev` take a count.
		if count, err := strconv.Atoi(strings.Join(entries, ",")); err == nil {
			return nil, fmt.Errorf("--%[1]ss is %[2]d, but it takes names, not a count; use --%[1]ss a,b,c, or --%[1]ss %[2]d=HOST for one %[1]s with that name", role, count)
		}
		for _, entry := range entries {
			parsed, err := f.parseEntry(role, entry)
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(members, func(other authority.Member) bool { return other.Name == parsed.Name }) {
				return nil, fmt.Errorf("the name %q occurs twice; give each member its own", parsed.Name)
			}
			members = append(members, parsed)
		}
	}
	if len(members) == 0 {
		return nil, errors.New("no member is named; pass --voters, --followers or --gateways with NAME[=HOST] for each")
	}
	return members, nil
}

func (f *memberFlags) parseEntry(role service.Role, entry string) (authority.Member, error) {
	name, host, hasHost := strings.Cut(entry, "=")
	parsed := authority.Member{Name: name, Role: role, Hosts: slices.Clone(f.sharedHosts)}
	// A port is ignored, so that the value of `serve --voters` works here too.
	if withoutPort, _, err := net.SplitHostPort(host); err == nil {
		host = withoutPort
	}
	if hasHost {
		parsed.Hosts = append(parsed.Hosts, host)
	}
	err := auth.ValidateName(fmt.Sprintf("a name in --%ss", role), name)
	for _, host := range parsed.Hosts {
		err = errors.Join(err, authority.ValidateHost(host))
	}
	return parsed, err
}
