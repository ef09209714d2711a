package service

import "strings"

// Endpoint is a member's name and advertised address.
type Endpoint struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// GetHost returns Address without its port. Members that advertise the same host share a machine.
func (e Endpoint) GetHost() string {
	return e.Address[:max(0, strings.LastIndexByte(e.Address, ':'))]
}
