package uplink

import "context"

// CallState echoes request.
func (*testVoter) CallState(_ context.Context, request []byte) ([]byte, error) { return request, nil }
