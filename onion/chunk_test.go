package onion_test

import (
	"bytes"
	"reflect"
	"testing"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func buildClassLayout(class onion.Class) onion.Layout {
	layout := defaultLayout
	layout.Class, layout.RecordsPerReply = class, 3
	return layout
}

func TestDefaultSizesOfTheUploadClass(t *testing.T) {
	upload, read := buildClassLayout(onion.ClassUpload), buildClassLayout(onion.ClassRead)
	actual, expected := [3]int{upload.OnionSize(1), upload.ReplySize(), read.CountPageBlocks()}, [3]int{15_633, 34, 12}
	if actual != expected {
		t.Errorf("the onion size, reply size and blocks of a page are %v, expected %v", actual, expected)
	}
}

func TestChunkOperationsBelongToOneClass(t *testing.T) {
	for expectedClass, operation := range map[onion.Class]onion.Operation{
		onion.ClassUpload: {Kind: onion.OperationStoreChunk, Address: repeatByte(1), Body: generateBytes(onion.ChunkSize)},
		onion.ClassRead:   {Kind: onion.OperationReadChunk, Address: repeatByte(1), StartIndex: onion.ChunkBlockCount - 1},
	} {
		for class := range onion.Class(onion.ClassCount) {
			layout := buildClassLayout(class)
			encoded := make([]byte, layout.OperationSize())
			if err := layout.EncodeOperation(encoded, &operation); (err == nil) != (class == expectedClass) {
				t.Errorf("the %v class encodes kind %d with error %v", class, operation.Kind, err)
			} else if parsed, err := layout.ParseOperation(encoded); class == expectedClass && !reflect.DeepEqual(parsed, operation) {
				t.Errorf("kind %d changed in its encoding, with error %v", operation.Kind, err)
			}
		}
	}
}

func TestReadBeyondAChunkIsMalformed(t *testing.T) {
	layout := buildClassLayout(onion.ClassRead)
	encoded := make([]byte, layout.OperationSize())
	testutil.RequireNoError(t, layout.EncodeOperation(encoded, &onion.Operation{Kind: onion.OperationRead, StartIndex: onion.ChunkBlockCount}))
	encoded[0] = byte(onion.OperationReadChunk)
	if _, err := layout.ParseOperation(encoded); err == nil {
		t.Error("a read from block ChunkBlockCount was parsed")
	}
}

func FuzzParseChunkEncodings(f *testing.F) {
	upload, read := buildClassLayout(onion.ClassUpload), buildClassLayout(onion.ClassRead)
	f.Add(testutil.RequireValue(upload.AppendResult(nil, &onion.Result{Kind: onion.ResultChunkStored, Round: 7})))
	f.Add(testutil.RequireValue(read.AppendResult(nil, &onion.Result{Kind: onion.ResultChunkPage, Data: generateBytes(onion.ChunkBlockSize)})))
	f.Add([]byte{byte(onion.OperationStoreChunk), 1})
	f.Add([]byte{byte(onion.OperationReadChunk), 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, layout := range []onion.Layout{upload, read} {
			var result onion.Result
			if layout.ParseResult(input, &result) == nil && !bytes.Equal(testutil.RequireValue(layout.AppendResult(nil, &result)), input) {
				t.Errorf("the %v class parsed a result with another encoding", layout.Class)
			}
			padded, output := make([]byte, layout.OperationSize()), make([]byte, layout.OperationSize())
			copy(padded, input)
			if operation, err := layout.ParseOperation(padded); err == nil {
				if testutil.RequireNoError(t, layout.EncodeOperation(output, &operation)); !bytes.Equal(output, padded) {
					t.Errorf("the %v class parsed an operation with another encoding", layout.Class)
				}
			}
		}
	})
}
