package client

// ClearTipAppend leaves the view as a filtered page without a TipAppend does.
func (c *Client) ClearTipAppend() {
	c.view.mutex.Lock()
	defer c.view.mutex.Unlock()
	c.view.tipAppend = tipAppend{}
}
