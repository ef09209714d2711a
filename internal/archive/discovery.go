package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/vfs"
)

// ListNewestObjects lists the whole store, and returns each cluster's object with the highest
// end. A key omits parts of a Reference, which LoadCatalog supplies.
//
// That object may never have been recorded. It is valid all the same, because only committed
// batches are uploaded.
func (r *Reader) ListNewestObjects(ctx context.Context) (map[event.ClusterID]Reference, error) {
	newest := map[event.ClusterID]Reference{}
	if err := r.store.ListKeys(ctx, "", func(key string) {
		if object, isObject := parseKey(key); isObject && object.End.Index > newest[object.ClusterID].End.Index {
			newest[object.ClusterID] = object
		}
	}); err != nil {
		return nil, newOutageError(r.store, err)
	}
	return newest, nil
}

func parseKey(key string) (object Reference, isObject bool) {
	cluster, rest, _ := strings.Cut(key, "/")
	var group uint64
	_, err := fmt.Sscanf(rest, "objects/%d/%d-%d-%x", &group, &object.Number, &object.End.Index, &object.IndexHash)
	if err == nil {
		object.ClusterID, err = event.ParseClusterID(cluster)
	}
	return object, err == nil && object.GetKey() == key
}

// LoadCatalog returns the Catalog that ends with an object from ListNewestObjects.
func (r *Reader) LoadCatalog(ctx context.Context, object Reference) (Catalog, error) {
	lengthField, err := r.readRange(ctx, object.GetKey(), 0, 4)
	if err != nil {
		return Catalog{}, err
	}
	object.IndexBytes = min(int64(binary.LittleEndian.Uint32(lengthField))+int64(len(vfs.EncodeChecksummed(nil))), maxIndexBytes)
	index, err := r.fetchIndex(ctx, object)
	if err != nil {
		return Catalog{}, err
	}
	return index.extendCatalog(object.ClusterID), nil
}
