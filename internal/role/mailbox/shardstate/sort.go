package shardstate

import (
	"cmp"
	"slices"
)

// sortByPrefix returns a copy of items, ordered by prefix and then by compare. It sorts the prefixes, which is several
// times faster than loading and moving large items.
func sortByPrefix[T any](items []T, getPrefix func(*T) uint64, compare func(a, b *T) int) []T {
	type sortKey struct {
		prefix uint64
		index  int
	}
	keys, sorted := make([]sortKey, len(items)), make([]T, len(items))
	for index := range items {
		keys[index] = sortKey{getPrefix(&items[index]), index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return compare(&items[a.index], &items[b.index])
	})
	for index, key := range keys {
		sorted[index] = items[key.index]
	}
	return sorted
}
