package kv_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/testutil"
)

func TestLookupsSeeEveryEarlierWrite(t *testing.T) {
	database := testutil.RequireValue(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer database.Close()
	keys := [][]byte{kv.BuildKey('a', 7), kv.BuildKey('a', 7, []byte{1}), kv.BuildKey('a', 8), kv.BuildKey('b', 7)}
	rapid.Check(t, func(t *rapid.T) {
		batch, expected := database.NewIndexedBatch(), map[string][]byte{}
		defer batch.Close()
		testutil.RequireNoError(t, kv.Write(batch, func(writer kv.Writer) {
			for step := range byte(50) {
				key := rapid.SampledFrom(keys).Draw(t, "key")
				switch rapid.IntRange(0, 6).Draw(t, "action") {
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
					if value := writer.Get(key); !bytes.Equal(value, expected[string(key)]) {
						t.Fatalf("key %x has value %x, expected %x", key, value, expected[string(key)])
					}
				}
			}
		}))
	})
}

func TestRunParallelProcessesEachItemOnceAndKeepsAnError(t *testing.T) {
	errLastItem := errors.New("the last item failed")
	rapid.Check(t, func(t *rapid.T) {
		visitCounts := make([]int, rapid.IntRange(0, 2000).Draw(t, "itemCount"))
		err := kv.Read(nil, func(reader *kv.Reader) {
			kv.RunParallel(reader, visitCounts, func(reader *kv.Reader, task []int) {
				for index := range task {
					if task[index]++; &task[index] == &visitCounts[len(visitCounts)-1] {
						reader.SetError(errLastItem)
					}
				}
			})
		})
		if !slices.Equal(visitCounts, slices.Repeat([]int{1}, len(visitCounts))) || errors.Is(err, errLastItem) != (len(visitCounts) > 0) {
			t.Fatalf("the visit counts are %v and the error is %v, expected 1 each and the last item's error", visitCounts, err)
		}
	})
}
