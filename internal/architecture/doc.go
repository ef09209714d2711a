// Package architecture tests that the source follows the package table of docs/architecture.md.
package architecture
