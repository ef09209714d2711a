package service

import "time"

// Limits that every API applies before it calls a Backend.
const (
	// MaxTimeout bounds the timeout that a request may set.
	MaxTimeout = time.Minute
	// MaxWait bounds ReadRequest.Wait.
	MaxWait = 5 * time.Minute
	// MaxPageEvents bounds the event count of a page.
	MaxPageEvents = 100_000
)
