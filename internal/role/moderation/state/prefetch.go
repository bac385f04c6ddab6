package state

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/internal/replica/kv"
)

// prefetchKeys sorts keys and reads them on all cores, for later calls of getBytes.
func (v *View) prefetchKeys(keys [][]byte) {
	slices.SortFunc(keys, bytes.Compare)
	type row struct{ key, value []byte }
	rows := make([]row, 0, len(keys))
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		rows = append(rows, row{key: key})
	}
	kv.RunParallel(v.reader, rows, func(reader *kv.Reader, rows []row) {
		for index := range rows {
			rows[index].value = bytes.Clone(reader.Get(rows[index].key))
		}
	})
	v.prefetched = make(map[string][]byte, len(rows))
	for _, row := range rows {
		v.prefetched[string(row.key)] = row.value
	}
}
