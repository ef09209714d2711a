package member

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Validate returns an error that names the first invalid flag and its remedy. It opens no socket.
func (c Config) Validate() error {
	return cmp.Or(c.validateRoleFlags(), auth.ValidateName("--name", c.Name), c.validateZone(),
		c.validateAddresses(), c.validateVoter(), c.validateArchive(), c.validateKafka())
}

func (c Config) validateZone() error {
	if c.Zone == "" {
		return nil
	}
	return auth.ValidateName("--zone", c.Zone)
}

func (c Config) validateRoleFlags() error {
	isVoter, isGateway := c.Role == service.RoleVoter, c.Role == service.RoleGateway
	if !isVoter && !isGateway && c.Role != service.RoleFollower {
		return fmt.Errorf("--role is %q; use voter, follower or gateway", c.Role)
	}
	switch {
	case c.DrainTimeout < 0:
		return fmt.Errorf("--drain-timeout is %s; use 0 or more", c.DrainTimeout)
	case isVoter && len(c.Voters) == 0:
		return errors.New("a voter needs --voters NAME=ADDRESS,... with every voter, itself included")
	case isVoter && len(c.JoinAddresses) > 0:
		return errors.New("--join does not apply to a voter, which joins through --voters; remove it")
	case !isVoter && len(c.Voters) > 0:
		return fmt.Errorf("--voters does not apply to a %s; use --join ADDRESS instead", c.Role)
	case !isVoter && c.AwaitsFork:
		return fmt.Errorf("--await-fork does not apply to a %s; give it the fork's --cluster-id instead", c.Role)
	case !isVoter && len(c.JoinAddresses) == 0:
		return fmt.Errorf("a %s needs --join ADDRESS,... with the --listen address of at least one member", c.Role)
	case !isGateway && c.DataDirectory == "":
		return fmt.Errorf("a %s needs --data-dir", c.Role)
	case isVoter && c.RuntimeDirectory == "":
		return errors.New("a voter needs --runtime-dir")
	}
	return nil
}

func (c Config) validateAddresses() error {
	listenHost, _, err := splitAddress("--listen", c.ListenAddress)
	if err != nil {
		return err
	}
	if _, _, err := splitAddress("--http-listen", c.HTTPListenAddress); err != nil {
		return err
	}
	if c.HTTPAdvertiseAddress != "" {
		if err := ValidateDestination("--http-advertise", c.HTTPAdvertiseAddress); err != nil {
			return err
		}
	}
	for _, address := range c.JoinAddresses {
		if err := ValidateDestination("an address in --join", address); err != nil {
			return err
		}
	}
	if c.hasAdvertiseAddress() {
		return ValidateDestination("--advertise", c.AdvertiseAddress)
	}
	if isWildcard(listenHost) {
		return fmt.Errorf("--listen %q is a wildcard address; set --advertise to the HOST:PORT at which other members reach this one", c.ListenAddress)
	}
	return nil
}

func splitAddress(parameter, address string) (host string, port uint64, err error) {
	host, portText, splitError := net.SplitHostPort(address)
	if port, err = strconv.ParseUint(portText, 10, 16); splitError != nil || err != nil {
		return "", 0, fmt.Errorf("%s is %q; use HOST:PORT, such as 127.0.0.1:7400", parameter, address)
	}
	return host, port, nil
}

// ValidateDestination requires an address that another member can dial.
func ValidateDestination(parameter, address string) error {
	host, port, err := splitAddress(parameter, address)
	if err == nil && (isWildcard(host) || port == 0) {
		return fmt.Errorf("%s is %q, which no member can connect to; use a specific host and a port other than 0", parameter, address)
	}
	if strings.Contains(host, "%") {
		return fmt.Errorf("%s is %q, whose IPv6 zone names an interface of only one host; use an address that is not link-local", parameter, address)
	}
	return err
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func (c Config) validateVoter() error {
	if c.Role != service.RoleVoter {
		return nil
	}
	var names, addresses []string
	for _, voter := range c.Voters {
		if err := auth.ValidateName("a name in --voters", voter.Name); err != nil {
			return err
		}
		if err := ValidateDestination("the address of "+voter.Name+" in --voters", voter.Address); err != nil {
			return err
		}
		if slices.Contains(names, voter.Name) {
			return fmt.Errorf("--voters has the name %q twice; give each voter its own", voter.Name)
		}
		if slices.Contains(addresses, voter.Address) {
			return fmt.Errorf("--voters has the address %q twice; give each voter its own", voter.Address)
		}
		names, addresses = append(names, voter.Name), append(addresses, voter.Address)
	}
	if count := len(names); count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("--voters has %d voters; list 1, 3 or 5", count)
	}
	if !slices.Contains(names, c.Name) {
		return fmt.Errorf("--name %q is not in --voters; use one of %q", c.Name, names)
	}
	return c.validateRuntimeDirectory()
}

// validateRuntimeDirectory keeps the freshness marker out of the data directory. A restored image
// would restore the marker too, and the marker would then vouch for the rolled-back log.
func (c Config) validateRuntimeDirectory() error {
	dataDirectory, dataError := filepath.Abs(c.DataDirectory)
	runtimeDirectory, runtimeError := filepath.Abs(c.RuntimeDirectory)
	if err := cmp.Or(dataError, runtimeError); err != nil {
		return err
	}
	relativePath, err := filepath.Rel(resolveSymlinks(dataDirectory), resolveSymlinks(runtimeDirectory))
	if err == nil && filepath.IsLocal(relativePath) {
		return fmt.Errorf("--runtime-dir %q is inside --data-dir %q; choose a directory on tmpfs that backups do not include", c.RuntimeDirectory, c.DataDirectory)
	}
	return err
}

// resolveSymlinks resolves the longest existing prefix of an absolute path.
func resolveSymlinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return filepath.Join(resolveSymlinks(filepath.Dir(path)), filepath.Base(path))
}

func (c Config) validateArchive() error {
	if c.Role != service.RoleVoter && c.Archive != (archive.Options{}) {
		return fmt.Errorf("the archive flags do not apply to a %s, which reads archived events through the voters; remove them", c.Role)
	}
	return c.Archive.Validate()
}
