package uplink

import "errors"

var errUnacceptedProcess = errors.New("this voter and that process do not accept each other as voters")

// findVoterProcess keeps a voter's requests from any leader but one whose messages its own replica takes.
// It returns the nonce that the announcements of voter must have, or 0 for any.
func (c *Client) findVoterProcess(voter string) (nonce uint64, err error) {
	if c.config.FindVoterProcess == nil {
		return 0, nil
	}
	nonce, isFound := c.config.FindVoterProcess(voter)
	if !isFound {
		return 0, errUnacceptedProcess
	}
	return nonce, nil
}
