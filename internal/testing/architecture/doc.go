// Package architecture tests that the directories of the module follow the layers of docs/architecture.md.
package architecture
