package member

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func makeVoterConfig() Config {
	return Config{
		Role: service.RoleVoter, Name: "b", ListenAddress: "127.0.0.1:0", HTTPListenAddress: "127.0.0.1:0",
		DataDirectory: "/quorlog/data", RuntimeDirectory: "/quorlog/data-run", Logger: slog.New(slog.DiscardHandler),
		Voters: []service.Endpoint{{Name: "c", Address: "127.0.0.1:3"}, {Name: "b", Address: "127.0.0.1:2"}, {Name: "a", Address: "127.0.0.1:1"}},
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one that contains %q", err, expected)
	}
}

func TestValidateNamesTheInvalidFlag(t *testing.T) {
	dataDirectory, symlink := t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(dataDirectory, symlink); err != nil {
		t.Fatal(err)
	}
	for expected, modify := range map[string]func(*Config){
		`--role is "leader"`:            func(c *Config) { c.Role = "leader" },
		`--name is ""`:                  func(c *Config) { c.Name = "" },
		`--name is "a\nb"`:              func(c *Config) { c.Name = "a\nb" },
		`--name "d" is not in --voters`: func(c *Config) { c.Name = "d" },
		"a voter needs --voters":        func(c *Config) { c.Voters = nil },
		"--voters has 2 voters":         func(c *Config) { c.Voters = c.Voters[:2] },
		`the name "b" twice`:            func(c *Config) { c.Voters[0].Name = "b" },
		`"127.0.0.1:2" twice`:           func(c *Config) { c.Voters[0].Address = "127.0.0.1:2" },
		"a name in --voters":            func(c *Config) { c.Voters[0].Name = "../c" },
		"the address of c in --voters":  func(c *Config) { c.Voters[0].Address = "0.0.0.0:3" },
		"--join does not apply":         func(c *Config) { c.JoinAddresses = []string{"127.0.0.1:1"} },
		"--voters does not apply":       func(c *Config) { c.Role = service.RoleGateway },
		"a follower needs --join":       func(c *Config) { c.Role, c.Voters = service.RoleFollower, nil },
		"an address in --join":          func(c *Config) { c.Role, c.Voters, c.JoinAddresses = service.RoleGateway, nil, []string{"http://a:1"} },
		"needs --data-dir":              func(c *Config) { c.DataDirectory = "" },
		"needs --runtime-dir":           func(c *Config) { c.RuntimeDirectory = "" },
		`"/quorlog/data/" is inside`:    func(c *Config) { c.RuntimeDirectory = "/quorlog/data/" },
		`link/run" is inside`:           func(c *Config) { c.DataDirectory, c.RuntimeDirectory = dataDirectory, symlink+"/run" },
		`--listen is "7400"`:            func(c *Config) { c.ListenAddress = "7400" },
		`--http-listen is ":70000"`:     func(c *Config) { c.HTTPListenAddress = ":70000" },
		"set --advertise":               func(c *Config) { c.ListenAddress, c.AdvertiseAddress = ":7400", ":7400" },
		`--advertise is "[::]:7400"`:    func(c *Config) { c.AdvertiseAddress = "[::]:7400" },
	} {
		config := makeVoterConfig()
		modify(&config)
		requireErrorText(t, config.Validate(), expected)
	}
}

func TestListenersOffLoopbackNeedCredentials(t *testing.T) {
	native, http := makeVoterConfig(), makeVoterConfig()
	native.ListenAddress, native.AdvertiseAddress, http.HTTPListenAddress = "0.0.0.0:0", "127.0.0.1:2", ":0"
	for _, config := range []Config{native, http} {
		_, err := Open(config)
		requireErrorText(t, err, "quorlog init")
	}
	if _, err := resolveListenAddress("--listen", native.ListenAddress, true, newListenAddresses(nil)); err != nil {
		t.Errorf("with credentials: %v", err)
	}
}
