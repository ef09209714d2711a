// Package containers tests deploy/kubernetes.yaml without Kubernetes. It runs each pod of the
// manifest in its own network, mount and process namespaces. Its tests have the build tag integration.
package containers
