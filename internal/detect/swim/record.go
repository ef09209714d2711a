package swim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// These limits let a packet hold its sender's record and one more with all its suspicion reports.
const (
	maxNameBytes        = 64
	maxAddressBytes     = 150
	maxHTTPURLBytes     = 170
	maxSuspicionReports = 3
)

// Profile is what a process announces about itself.
type Profile struct {
	Name    string
	Role    service.Role
	Address string
	HTTPURL string
	// KafkaAddress may be empty. It shares maxHTTPURLBytes with HTTPURL.
	KafkaAddress string
	// Zone may be empty. It shares maxAddressBytes with Address. Members below feature level 4 cannot decode a record that has one.
	Zone string
}

// Validate returns an error if other members would reject the profile.
func (p Profile) Validate() error {
	if p.Name == "" || p.Address == "" {
		return fmt.Errorf("name %q and address %q must not be empty", p.Name, p.Address)
	}
	if !slices.Contains(roles, p.Role) {
		return fmt.Errorf("role is %q, expected one of %v", p.Role, roles)
	}
	return errors.Join(
		validateText("name", p.Name, maxNameBytes),
		validateText("address", p.Address, maxAddressBytes),
		validateText("zone", p.Zone, max(maxAddressBytes-len(p.Address)-1, 0)),
		validateText("HTTP URL", p.HTTPURL, maxHTTPURLBytes),
		validateText("Kafka address", p.KafkaAddress, max(maxHTTPURLBytes-len(p.HTTPURL), 0)),
	)
}

func validateText(parameter, value string, maxBytes int) error {
	if len(value) > maxBytes || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return fmt.Errorf("%s is %q; use at most %d bytes of UTF-8 without control characters", parameter, value, maxBytes)
	}
	return nil
}

// state is ordered: within one incarnation, a higher state replaces a lower one.
type state uint8

const (
	stateAlive state = iota
	stateSuspect
	stateDead
	stateLeft
)

func (s state) isLive() bool { return s <= stateSuspect }

// reason is ordered by the strength of its evidence.
type reason uint8

const (
	reasonProbeFailed reason = iota
	reasonHeartbeatsStopped
	reasonConnectionRefused
)

// The indexes of these tables are part of the wire format.
var (
	roles       = []service.Role{service.RoleVoter, service.RoleFollower, service.RoleGateway}
	stateNames  = []service.Liveness{service.Alive, service.Suspect, service.Dead, service.Left}
	reasonNames = []string{"probe failed", "heartbeats stopped and probe failed", "connection refused"}
)

type suspicionReport struct {
	accuser string
	reason  reason
}

// record is the replicated state of one member.
type record struct {
	Profile
	// incarnation is raised only by the member itself, to refute a record about its name.
	incarnation uint64
	processID   uint64
	// signature covers the fields above. It is empty without credentials, and for gateways.
	signature string
	state     state
	// suspicionReports has distinct accusers. Its elements are never modified.
	suspicionReports []suspicionReport
	// age is the time since a member died or left, on the wire only. Without it, members
	// that joined at different times would pass an expired record back and forth indefinitely.
	age time.Duration
}

// compare orders the records of one name; the greater replaces the lesser. Between two
// processes with the same incarnation, the one that started first is greater.
func (r *record) compare(other *record) int {
	return cmp.Or(cmp.Compare(r.getPrivilege(), other.getPrivilege()),
		cmp.Compare(r.incarnation, other.incarnation), cmp.Compare(other.processID, r.processID), cmp.Compare(r.state, other.state))
}

// addSuspicionReport reports whether added is new evidence. The strongest reasons are retained.
func (r *record) addSuspicionReport(added suspicionReport) bool {
	index := slices.IndexFunc(r.suspicionReports, func(a suspicionReport) bool { return a.accuser == added.accuser })
	if index < 0 && len(r.suspicionReports) < maxSuspicionReports {
		r.suspicionReports = append(slices.Clip(r.suspicionReports), added)
		return true
	}
	if index < 0 {
		weakest := slices.MinFunc(r.suspicionReports, func(a, b suspicionReport) int { return cmp.Compare(a.reason, b.reason) })
		index = slices.Index(r.suspicionReports, weakest)
	}
	if added.reason <= r.suspicionReports[index].reason {
		return false
	}
	r.suspicionReports = slices.Clone(r.suspicionReports)
	r.suspicionReports[index] = added
	return true
}

func (r *record) countSuspicionReports(cause reason) int {
	count := 0
	for _, a := range r.suspicionReports {
		if a.reason == cause {
			count++
		}
	}
	return count
}

// awaitsRefusal reports whether a further refused connection would turn r into a death verdict.
func (r *record) awaitsRefusal() bool {
	return r.state == stateSuspect && r.countSuspicionReports(reasonConnectionRefused) > 0
}

// roleFlagZone is set in the role of a record that has a zone.
const roleFlagZone = 0x80

// A record:
//
//	name | role u8 | [zone] | address | HTTP URL | Kafka address | incarnation uvarint | process ID u64 | signature | state u8 |
//	age in seconds uvarint | suspicion report count uvarint | (accuser | reason u8)...
func (r *record) encode(encoder *wire.Encoder) {
	encoder.PutString(r.Name)
	if role := uint8(slices.Index(roles, r.Role)); r.Zone == "" {
		encoder.PutUint8(role)
	} else {
		encoder.PutUint8(role | roleFlagZone)
		encoder.PutString(r.Zone)
	}
	encoder.PutString(r.Address)
	encoder.PutString(r.HTTPURL)
	encoder.PutString(r.KafkaAddress)
	encoder.PutUvarint(r.incarnation)
	encoder.PutUint64(r.processID)
	encoder.PutString(r.signature)
	encoder.PutUint8(uint8(r.state))
	encoder.PutUvarint(uint64(r.age / time.Second))
	encoder.PutUvarint(uint64(len(r.suspicionReports)))
	for _, a := range r.suspicionReports {
		encoder.PutString(a.accuser)
		encoder.PutUint8(uint8(a.reason))
	}
}

func decodeProfile(decoder *wire.Decoder) Profile {
	p := Profile{Name: decoder.ReadString()}
	role := decoder.ReadUint8()
	if role&roleFlagZone != 0 {
		if p.Zone = decoder.ReadString(); p.Zone == "" {
			decoder.Failf("role has the zone flag and the zone is empty")
		}
	}
	if index := int(role &^ roleFlagZone); index < len(roles) {
		p.Role = roles[index]
	} else {
		decoder.Failf("role is %d, expected less than %d", index, len(roles))
	}
	p.Address, p.HTTPURL, p.KafkaAddress = decoder.ReadString(), decoder.ReadString(), decoder.ReadString()
	return p
}

func decodeRecord(decoder *wire.Decoder) record {
	r := record{
		Profile:     decodeProfile(decoder),
		incarnation: decoder.ReadUvarint(),
		processID:   decoder.ReadUint64(),
		signature:   decoder.ReadString(),
		state:       state(decodeEnum(decoder, "state", len(stateNames))),
		age:         time.Duration(min(decoder.ReadUvarint(), uint64(purgeAge/time.Second))) * time.Second,
	}
	if len(r.signature) > maxSignatureBytes {
		decoder.Failf("signature has %d bytes and the limit is %d", len(r.signature), maxSignatureBytes)
	}
	err := r.Validate()
	for range decoder.ReadCount() {
		a := suspicionReport{accuser: decoder.ReadString(), reason: reason(decodeEnum(decoder, "reason", len(reasonNames)))}
		err = cmp.Or(err, validateText("accuser", a.accuser, maxNameBytes))
		r.addSuspicionReport(a)
	}
	if err != nil {
		decoder.Failf("%v", err)
	}
	return r
}

// decodeRecords reads records up to the end of the input.
func decodeRecords(decoder *wire.Decoder) []record {
	var records []record
	for decoder.Len() > 0 {
		records = append(records, decodeRecord(decoder))
	}
	return records
}

// decodeEnum returns a value below valueCount, also after an error.
func decodeEnum(decoder *wire.Decoder, field string, valueCount int) uint8 {
	value := decoder.ReadUint8()
	if int(value) >= valueCount {
		decoder.Failf("%s is %d, expected less than %d", field, value, valueCount)
		return 0
	}
	return value
}
