package group

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func FuzzParseLinks(f *testing.F) {
	f.Add(hushpb.Marshal(&hushpb.SharedLinks{Links: []*hushpb.SharedLink{{Seeds: make([]byte, 33)}, {}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		links := parseLinks(encoded)
		for index, link := range links {
			if len(link.Seeds) == 0 || len(link.Seeds) > MaxLinkEpochCount || index >= MaxLinkCount ||
				FindLink(links, link.Seeds[0]) != &links[index] {
				t.Fatalf("link %d of %d has %d seeds, or repeats an earlier one", index, len(links), len(link.Seeds))
			}
		}
	})
}
