package entry

import "testing"

func TestTruncatedIndexResponseIsContinuedWithoutTheExactStart(t *testing.T) {
	missing := indexRange{3, 5001, 9000}
	for name, test := range map[string]struct {
		remainder indexRange
		expected  uint64
	}{
		"first request":           {indexRange{}, 4096},
		"cut before the start":    {indexRange{3, 4500, 9000}, 4500},
		"cut at the start":        {indexRange{3, 5001, 9000}, 5001},
		"complete response":       {indexRange{3, 5001, 5000}, 4096},
		"another prefix":          {indexRange{2, 4500, 9000}, 4096},
		"subscription moved back": {indexRange{3, 6000, 9000}, 4096},
	} {
		if actual, expected := missing.chooseRequest(test.remainder, 86_400), (indexRange{3, test.expected, 9000}); actual != expected {
			t.Errorf("%s: the request is %+v, expected %+v", name, actual, expected)
		}
	}
}
