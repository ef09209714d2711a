//go:build integration

package containers

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

// podSpec has the fields of a pod's template that the tests apply.
type podSpec struct {
	SecurityContext struct {
		RunAsUser int `yaml:"runAsUser"`
		FSGroup   int `yaml:"fsGroup"`
	} `yaml:"securityContext"`
	Containers [1]containerSpec
	Volumes    []struct {
		Name   string
		Secret secretVolume
	}
}

type secretVolume struct {
	SecretName  string      `yaml:"secretName"`
	DefaultMode fs.FileMode `yaml:"defaultMode"`
}

type containerSpec struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   map[string]map[string]string `yaml:"valueFrom"`
	}
	VolumeMounts []struct {
		Name      string
		MountPath string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
}

type probe struct {
	HTTPGet struct {
		Scheme, Path string
		Port         int
	} `yaml:"httpGet"`
}

// listEnvironment expands $(NAME) as Kubernetes does.
func (c containerSpec) listEnvironment(podName, clusterID string) (environment []string) {
	var replacements []string
	for _, variable := range c.Env {
		value := strings.NewReplacer(replacements...).Replace(variable.Value)
		if variable.ValueFrom["fieldRef"]["fieldPath"] == "metadata.name" {
			value = podName
		} else if reference := variable.ValueFrom["configMapKeyRef"]; reference["name"] == "cluster" && reference["key"] == "id" {
			value = clusterID
		}
		environment, replacements = append(environment, variable.Name+"="+value), append(replacements, "$("+variable.Name+")", value)
	}
	return environment
}

// readPods returns the pods of each StatefulSet in the manifest at path, by the set's name.
func readPods(t *testing.T, path string) map[string][]*pod {
	manifest, err := os.ReadFile(path)
	requireNoError(t, err)
	podsBySet := map[string][]*pod{}
	for decoder := yaml.NewDecoder(bytes.NewReader(manifest)); ; {
		var object struct {
			Metadata struct{ Name, Namespace string }
			Spec     struct {
				Replicas    int
				ServiceName string `yaml:"serviceName"`
				Template    struct{ Spec podSpec }
			}
		}
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			return podsBySet
		}
		requireNoError(t, err)
		for ordinal := range object.Spec.Replicas {
			name := fmt.Sprintf("%s-%d", object.Metadata.Name, ordinal)
			hostName := fmt.Sprintf("%s.%s.%s.svc", name, object.Spec.ServiceName, object.Metadata.Namespace)
			podsBySet[object.Metadata.Name] = append(podsBySet[object.Metadata.Name], &pod{name: name, hostName: hostName, spec: object.Spec.Template.Spec})
		}
	}
}
