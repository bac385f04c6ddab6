package onion_test

import (
	"bytes"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestConcatenatedResultsParseIntoOneValue(t *testing.T) {
	var remainder []byte
	for _, result := range testResults {
		remainder = append(remainder, encodeResult(t, result)...)
	}
	var actual onion.Result
	for _, expected := range testResults {
		first, next, err := smallLayout.SplitResult(remainder)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, smallLayout.ParseResult(first, &actual))
		if !bytes.Equal(encodeResult(t, actual), encodeResult(t, expected)) ||
			len(actual.Records) != len(expected.Records) || len(actual.Trailer) != len(expected.Trailer) {
			t.Errorf("result = %+v, expected %+v", actual, expected)
		}
		remainder = next
	}
	if len(remainder) != 0 {
		t.Errorf("%d bytes remain", len(remainder))
	}
}

func TestAppendResultRejectsInvalidResults(t *testing.T) {
	for name, result := range map[string]onion.Result{
		"kind":           {Kind: 255},
		"trailer size":   {Kind: onion.ResultStored},
		"signature size": {Kind: onion.ResultStored, Trailer: []byte("trailer"), Signature: []byte{1}},
		"record count":   {Kind: onion.ResultRecords, Records: slices.Repeat([]onion.Record{testRecord}, 3)},
		"record size":    {Kind: onion.ResultRecords, Records: []onion.Record{{}}},
	} {
		if encoded, err := smallLayout.AppendResult(nil, &result); err == nil || len(encoded) != 0 {
			t.Errorf("invalid %s: appended %d bytes with error %v", name, len(encoded), err)
		}
	}
}

func TestParsersDoNotAllocate(t *testing.T) {
	encodedOperation, encodedResult := encodeOperation(t, testOperations[0]), encodeResult(t, testResults[1])
	var result onion.Result
	allocationCount := testing.AllocsPerRun(100, func() {
		if _, err := smallLayout.ParseOperation(encodedOperation); err != nil || smallLayout.ParseResult(encodedResult, &result) != nil {
			t.Fatal("parsing failed")
		}
	})
	if allocationCount != 0 {
		t.Errorf("allocation count = %v, expected 0", allocationCount)
	}
}

// addMutations adds encoded to the corpus, with a mutation and a truncation at every offset.
func addMutations(f *testing.F, encoded []byte) {
	f.Add(encoded)
	f.Add(slices.Concat(encoded, []byte{0}))
	for offset := range encoded {
		f.Add(encoded[:offset])
		f.Add(slices.Concat(encoded[:offset], []byte{encoded[offset] + 1}, encoded[offset+1:]))
	}
}

func FuzzParseOperation(f *testing.F) {
	for _, operation := range testOperations {
		addMutations(f, encodeOperation(f, operation))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		operation, err := smallLayout.ParseOperation(encoded)
		if err == nil && !bytes.Equal(encodeOperation(t, operation), encoded) {
			t.Fatal("accepted a non-canonical encoding")
		}
	})
}

func FuzzParseResult(f *testing.F) {
	for _, result := range testResults {
		addMutations(f, encodeResult(f, result))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var result onion.Result
		if smallLayout.ParseResult(encoded, &result) != nil {
			return
		}
		if len(encoded) > smallLayout.MaxResultSize() || !bytes.Equal(encodeResult(t, result), encoded) {
			t.Fatal("accepted an oversized or non-canonical encoding")
		}
	})
}
