// Package model checks the argument of docs/safety.md by visiting every reachable state of a small cluster.
//
// It has only tests. They restate the rules of package raft that count a vote, an acknowledgement or a fence
// reply. Timers, and the rules that only drop or delay a message, become a free choice of the next step.
// Disk writes are atomic with the step that issues them; package sim covers the rest.
package model
