package service

import "strings"

// GetHost returns Address without its port. Members that advertise the same host share a machine.
func (e Endpoint) GetHost() string {
	return e.Address[:max(0, strings.LastIndexByte(e.Address, ':'))]
}
