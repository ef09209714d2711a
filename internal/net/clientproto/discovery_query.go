package clientproto

import "github.com/quorlog/quorlog/internal/base/wire"

// MaxQueriedAddresses bounds DiscoveryQuery.Addresses.
const MaxQueriedAddresses = 16

// DiscoveryQuery is the optional body of KindDiscover, from wire version 4. Its presence asks for KindDraining.
//
//	address count uvarint | address bytes...
type DiscoveryQuery struct {
	// Addresses are the members whose zones the client asks for.
	Addresses []string
}

func (q *DiscoveryQuery) encode(encoder *wire.Encoder) {
	if q == nil {
		return
	}
	encoder.PutUvarint(uint64(len(q.Addresses)))
	for _, address := range q.Addresses {
		encoder.PutString(address)
	}
}

func decodeDiscoveryQuery(decoder *wire.Decoder) *DiscoveryQuery {
	if decoder.Len() == 0 {
		return nil
	}
	query, count := &DiscoveryQuery{}, decoder.ReadCount()
	if count > MaxQueriedAddresses {
		decoder.Failf("the discovery has %d addresses and the limit is %d", count, MaxQueriedAddresses)
		return nil
	}
	for range count {
		query.Addresses = append(query.Addresses, decoder.ReadString())
	}
	return query
}
