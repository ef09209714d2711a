//go:build integration

package containers

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The pods' addresses exist only in the test's own network namespace.
const addressFormat = "10.244.0.%d"

const nameServiceConfig = "hosts: files\n"

// podScript waits until its standard input ends, by when the pod has a network interface. The
// root directory has only what deploy/Containerfile and the volumes put there.
const podScript = `set -e
cat
ip link set lo up; ip address add "$ADDRESS/24" dev eth0; ip link set eth0 up
mount --bind "$ROOT" "$ROOT"
for path in $WRITABLE_PATHS; do mount --bind "$ROOT$path" "$ROOT$path"; done
mount -t proc proc "$ROOT/proc"
mount -t tmpfs -o size=64m tmpfs "$ROOT/dev/shm"
mount -o remount,bind,ro "$ROOT"
exec chroot $USER_FLAG "$ROOT" /quorlog "$@"`

type pod struct {
	name, hostName string
	spec           podSpec
	// root keeps the persistent volumes between starts.
	root, logPath string
	// address is empty while the pod is deleted.
	address string
	command *exec.Cmd
}

// podCluster stands in for the kubelet, the pod network and the cluster's DNS.
type podCluster struct {
	t                    *testing.T
	voters, gateways     []*pod
	credentialsDirectory string
	// hostsPath is the /etc/hosts of the test's own mount namespace, for its client.
	hostsPath  string
	startCount int
	// clusterID is the content of the ConfigMap.
	clusterID string
}

func runProgram(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return strings.TrimSpace(string(output))
}

// newPodCluster builds the image's binary and the credentials, and starts no pod.
func newPodCluster(t *testing.T) *podCluster {
	source, directory := filepath.Dir(runProgram(t, "", "go", "env", "GOWORK")), t.TempDir()
	binary, pods := filepath.Join(directory, "quorlog"), readPods(t, filepath.Join(source, "deploy", "kubernetes.yaml"))
	c := &podCluster{t: t, voters: pods["voter"], gateways: pods["gateway"], credentialsDirectory: filepath.Join(directory, "quorlog-credentials")}
	runProgram(t, source, "env", "GOWORK=off", "CGO_ENABLED=0", "go", "build", "-trimpath", "-o", binary, "./cmd/quorlog")
	initCommand := []string{binary, "init"}
	for role, members := range pods {
		for _, p := range members {
			initCommand = append(initCommand, "--"+role+"s", p.name+"="+p.hostName)
			p.root, p.logPath = filepath.Join(directory, p.name), filepath.Join(directory, p.name+".log")
			runProgram(t, "", "install", "-d", p.root, p.root+"/proc", p.root+"/dev/shm", p.root+"/etc")
			requireNoError(t, cmp.Or(os.Link(binary, p.root+"/quorlog"), os.WriteFile(p.root+"/etc/nsswitch.conf", []byte(nameServiceConfig), 0o644)))
		}
	}
	runProgram(t, directory, initCommand...)
	runProgram(t, "", "sh", "-ec", "ip link add pods up type bridge; ip address add "+fmt.Sprintf(addressFormat, 254)+"/24 dev pods")
	c.hostsPath = replaceFile(t, "/etc/hosts", "")
	replaceFile(t, "/etc/nsswitch.conf", nameServiceConfig)
	t.Cleanup(func() {
		for _, p := range c.listPods() {
			if p.address != "" {
				c.deletePod(p, syscall.SIGKILL)
			}
			if log, _ := os.ReadFile(p.logPath); t.Failed() { // A pod that never started has no log.
				t.Logf("%s:\n%s", p.name, log[max(0, len(log)-3000):])
			}
		}
		runProgram(t, "", "ip", "link", "delete", "pods")
	})
	return c
}

// replaceFile mounts a new file over target in the test's own mount namespace, and returns its path.
func replaceFile(t *testing.T, target, content string) string {
	path := filepath.Join(t.TempDir(), filepath.Base(target))
	requireNoError(t, cmp.Or(os.WriteFile(path, []byte(content), 0o644), syscall.Mount(path, target, "", syscall.MS_BIND, "")))
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(target, syscall.MNT_DETACH)) })
	return path
}

func (c *podCluster) listPods() []*pod { return slices.Concat(c.voters, c.gateways) }

// hasAllUsers is false in an unprivileged user namespace, which has only the user 0.
func hasAllUsers() bool {
	mapping, err := os.ReadFile("/proc/self/uid_map")
	return err == nil && !strings.HasSuffix(string(mapping), " 1\n")
}

// prepareVolumes gives the files the owner and modes that the kubelet would.
func (c *podCluster) prepareVolumes(p *pod) (writablePaths []string) {
	secrets := map[string]secretVolume{}
	for _, volume := range p.spec.Volumes {
		secrets[volume.Name] = volume.Secret
	}
	for _, mount := range p.spec.Containers[0].VolumeMounts {
		script := "mkdir -p lost+found; chmod -R g+rwX .; chmod g+s ."
		if secret, isSecret := secrets[mount.Name]; isSecret {
			script = fmt.Sprintf("install -D -m %o -t ..data '%s'/*; ln -sf ..data/* .",
				uint32(cmp.Or(secret.DefaultMode, 0o644)), filepath.Join(c.credentialsDirectory, "members", secret.SecretName))
		} else {
			writablePaths = append(writablePaths, mount.MountPath)
		}
		if hasAllUsers() {
			script += fmt.Sprintf("; chgrp -R %d .", p.spec.SecurityContext.FSGroup)
		}
		runProgram(c.t, "", "sh", "-ec", `install -d "$0"; cd "$0"; `+script, p.root+mount.MountPath)
	}
	return writablePaths
}

// startPod gives p a new IP address and an empty /dev/shm. The member is process 1 of the pod.
func (c *podCluster) startPod(p *pod) {
	c.startCount++
	address, container := fmt.Sprintf(addressFormat, c.startCount), p.spec.Containers[0]
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(c.t, err)
	defer log.Close()
	p.command = exec.Command("sh", append([]string{"-c", podScript, p.name}, container.Args...)...)
	p.command.Env = append(container.listEnvironment(p.name, c.clusterID), "PATH="+os.Getenv("PATH"), "ADDRESS="+address, "ROOT="+p.root,
		"WRITABLE_PATHS="+strings.Join(c.prepareVolumes(p), " "), "QUORLOG_MEMORY_LIMIT=1GiB", "QUORLOG_THREADS=2")
	if security := p.spec.SecurityContext; hasAllUsers() {
		p.command.Env = append(p.command.Env, fmt.Sprintf("USER_FLAG=--userspec=%d:%d", security.RunAsUser, security.FSGroup))
	}
	p.command.Stdout, p.command.Stderr = log, log
	p.command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	input, err := p.command.StdinPipe()
	requireNoError(c.t, cmp.Or(err, p.command.Start()))
	defer input.Close()
	p.address = address
	link := fmt.Sprint("veth", c.startCount) // A process ID can recur before the kernel has removed its former link.
	runProgram(c.t, "", "ip", "link", "add", link, "up", "master", "pods", "type", "veth", "peer", "name", "eth0", "netns", fmt.Sprint(p.command.Process.Pid))
	c.publishAddresses()
}

func (c *podCluster) deletePod(p *pod, signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // Wait reports an earlier exit.
	if err := p.command.Wait(); err != nil && signal == syscall.SIGTERM {
		c.t.Errorf("%s ended with %v after SIGTERM", p.name, err)
	}
	p.address = ""
	c.publishAddresses()
}

// publishAddresses writes each pod's /etc/hosts. Go caches that file for 5 s, so members see outdated addresses, as with DNS.
func (c *podCluster) publishAddresses() {
	var hosts []byte
	for _, p := range c.listPods() {
		if p.address != "" {
			hosts = fmt.Appendln(hosts, p.address, p.hostName)
		}
	}
	for _, p := range c.listPods() {
		requireNoError(c.t, cmp.Or(os.WriteFile(p.root+"/etc/hosts.new", hosts, 0o644), os.Rename(p.root+"/etc/hosts.new", p.root+"/etc/hosts")))
	}
	requireNoError(c.t, os.WriteFile(c.hostsPath, hosts, 0o644))
}

func (c *podCluster) runProbe(p *pod, selected probe) error {
	target := selected.HTTPGet
	// The kubelet does not verify certificates either.
	prober := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	response, err := prober.Get(fmt.Sprintf("%s://%s:%d%s", target.Scheme, p.address, target.Port, target.Path))
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s of %s has status %d", target.Path, p.name, response.StatusCode)
	}
	return nil
}

func (c *podCluster) waitForProbe(p *pod, selected probe) {
	c.t.Helper()
	waitUntil(c.t, func() error { return c.runProbe(p, selected) })
}

func (c *podCluster) waitUntilReady(pods ...*pod) {
	c.t.Helper()
	for _, p := range pods {
		c.waitForProbe(p, p.spec.Containers[0].ReadinessProbe)
	}
}
