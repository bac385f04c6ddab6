package linkstatus

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/group"
)

func generateLink(epochCount int) (link group.SharedLink) {
	for range epochCount {
		link.Seeds = append(link.Seeds, group.GenerateLinkSeed())
	}
	return link
}

// A former admin knows the seeds of some earlier epochs, and writes statuses that continue from any of them.
func TestFormerAdminCanOnlyCloseALink(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		link := generateLink(rapid.IntRange(2, group.MaxLinkEpochCount).Draw(t, "epoch count"))
		statuses, isForged := [][]byte{Encode(link), Encode(generateLink(3)), nil}, false
		for range rapid.IntRange(0, 4).Draw(t, "further status count") {
			known := link.Seeds[:rapid.IntRange(1, len(link.Seeds)-1).Draw(t, "known epoch count")]
			invented := generateLink(rapid.IntRange(0, 3).Draw(t, "invented epoch count")).Seeds
			statuses, isForged = append(statuses, Encode(group.SharedLink{Seeds: slices.Concat(known, invented)})), isForged || len(invented) > 0
		}
		publicKey, isOpen := DeriveRoot(link).ResolveKey(rapid.Permutation(slices.Repeat(statuses, 2)).Draw(t, "order"))
		if isOpen == isForged || isOpen && publicKey != DeriveKeyPair(link.Seeds[len(link.Seeds)-1]).Public {
			t.Fatalf("isOpen is %t with isForged %t, or the key %x is not the last epoch's", isOpen, isForged, publicKey)
		}
	})
}

func TestClosureIsFinal(t *testing.T) {
	link := generateLink(2)
	closure := Encode(group.SharedLink{Seeds: link.Seeds[:1], IsClosed: true})
	for _, statuses := range [][][]byte{{closure}, {closure, Encode(link)}} {
		if _, isOpen := DeriveRoot(link).ResolveKey(statuses); isOpen {
			t.Fatalf("the link is open with %d statuses, of which one closes it", len(statuses))
		}
	}
}

func FuzzResolveKey(f *testing.F) {
	link := group.SharedLink{Seeds: []group.LinkSeed{{1}, {2}}}
	root := DeriveRoot(link)
	f.Add(Encode(link))
	f.Fuzz(func(t *testing.T, status []byte) {
		publicKey, isOpen := root.ResolveKey([][]byte{status})
		if (!isOpen || publicKey != root.PublicKey) && !slices.Equal(status, Encode(link)) {
			t.Fatalf("the unsigned status %x has an effect", status)
		}
	})
}
