// Package dnstest is a name server for tests. It opens no socket.
package dnstest

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// Server has A records. The zero value has none, and a Server is safe for concurrent use.
type Server struct {
	mutex      sync.Mutex
	records    map[string][]netip.Addr
	isFailing  bool
	delay      time.Duration
	queryCount int
}

// NewResolver returns a resolver that sends every query to s.
func (s *Server) NewResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go s.serveQuery(server)
		return connWithoutDeadline{client}, nil
	}}
}

// connWithoutDeadline lets one delayed answer stand for a timeout of the first name server and an
// answer of the second, whatever the machine's resolv.conf lists.
type connWithoutDeadline struct{ net.Conn }

func (connWithoutDeadline) SetDeadline(time.Time) error { return nil }

// SetRecord replaces the IPv4 addresses of host. Without any, the host does not exist.
func (s *Server) SetRecord(host string, ips ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		s.records = map[string][]netip.Addr{}
	}
	s.records[host] = nil
	for _, ip := range ips {
		s.records[host] = append(s.records[host], netip.MustParseAddr(ip))
	}
}

// SetFault delays the answers to later queries, and makes them SERVFAIL if isFailing.
func (s *Server) SetFault(isFailing bool, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFailing, s.delay = isFailing, delay
}

// CountQueries returns the number of A queries that were answered with a record.
func (s *Server) CountQueries() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queryCount
}

func (s *Server) serveQuery(conn net.Conn) {
	defer conn.Close()
	var length uint16
	if binary.Read(conn, binary.BigEndian, &length) != nil {
		return
	}
	var message dnsmessage.Message
	encoded := make([]byte, length)
	if _, err := io.ReadFull(conn, encoded); err != nil || message.Unpack(encoded) != nil || len(message.Questions) != 1 {
		return
	}
	time.Sleep(s.fillAnswer(&message))
	if encoded, err := message.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...)) // A failure is a lost answer.
	}
}

func (s *Server) fillAnswer(message *dnsmessage.Message) (delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	question := message.Questions[0]
	ips := s.records[strings.TrimSuffix(question.Name.String(), ".")]
	message.Response, message.RecursionAvailable = true, true
	switch {
	case s.isFailing:
		message.RCode = dnsmessage.RCodeServerFailure
	case len(ips) == 0:
		message.RCode = dnsmessage.RCodeNameError
		return 0 // The machine's search domains add no delay.
	case question.Type == dnsmessage.TypeA:
		s.queryCount++
		for _, ip := range ips {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}, Body: &dnsmessage.AResource{A: ip.As4()},
			})
		}
	}
	return s.delay
}
