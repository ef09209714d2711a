package objectstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
)

// listingValidator refuses a successful reply to a listing that is another XML document. The library
// would take it for the empty last page, and so for proof that no further key exists.
type listingValidator struct{ http.RoundTripper }

func (v listingValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxListingBytes))
	if err != nil {
		return nil, err
	}
	var listing struct {
		XMLName xml.Name `xml:"ListBucketResult"`
	}
	if err := xml.Unmarshal(body, &listing); err != nil {
		return nil, fmt.Errorf("the reply is not the listing of a bucket (%.200s); check the endpoint in --archive", err.Error())
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// maxListingBytes is far above a page of 1,000 keys.
const maxListingBytes = 64 << 20
