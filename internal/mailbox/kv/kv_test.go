package kv_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/mailbox/kv"
	"hushmarket.example/hush/internal/testutil"
)

func TestLookupsSeeEveryEarlierWrite(t *testing.T) {
	database := testutil.RequireValue(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer database.Close()
	// These keys share iterators, and two have a number that ends with 0xff.
	keys := [][]byte{kv.BuildKey('a', 7), kv.BuildKey('a', 7, []byte{1}), kv.BuildKey('a', 0xffff), kv.BuildKey('a', 1<<64-1), kv.BuildKey('i', 7)}
	rapid.Check(t, func(t *rapid.T) {
		batch, expected := database.NewIndexedBatch(), map[string][]byte{}
		defer batch.Close()
		testutil.RequireNoError(t, kv.Write(batch, func(writer kv.Writer) {
			for step := range byte(50) {
				key := rapid.SampledFrom(keys).Draw(t, "key")
				switch action := rapid.IntRange(0, 6).Draw(t, "action"); action {
				case 0:
					writer.Set(key, []byte{step})
					expected[string(key)] = []byte{step}
				case 1:
					writer.Append(key, []byte{step})
					expected[string(key)] = append(expected[string(key)], step)
				case 2:
					writer.DeleteRange(key, append(bytes.Clone(key), 0))
					delete(expected, string(key))
				default:
					getValue := []func([]byte) []byte{writer.Get, writer.GetClustered}[action%2]
					if value := getValue(key); !bytes.Equal(value, expected[string(key)]) {
						t.Fatalf("key %x has value %x, expected %x", key, value, expected[string(key)])
					}
				}
			}
		}))
	})
}
