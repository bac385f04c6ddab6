package client

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
)

func listEmptyRecords() []store.Record {
	return []store.Record{
		new(progressRecord), new(conversationRecord), new(outboxEntry), new(messageRecord), new(authorRecord),
		new(transientValue[channel.Cursor]), new(transientValue[channel.Fragment]), new(transientValue[headRecord]), new(transientValue[emptyRecord]),
	}
}

func drawExportedFields(t *rapid.T, value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			drawExportedFields(t, field)
		}
	case kind == reflect.Pointer:
		if rapid.Bool().Draw(t, "isPresent") {
			value.Set(reflect.New(value.Type().Elem()))
			drawExportedFields(t, value.Elem())
		}
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), rapid.IntRange(1, 2).Draw(t, "length"), 2))
		}
		for i := range value.Len() {
			drawExportedFields(t, value.Index(i))
		}
	case kind == reflect.Bool:
		value.SetBool(rapid.Bool().Draw(t, "flag"))
	case kind == reflect.String:
		value.SetString(string(rapid.SliceOf(rapid.Byte()).Draw(t, "text")))
	case value.CanInt():
		value.SetInt(rapid.Int64().Draw(t, "integer"))
	default:
		value.SetUint(rapid.Uint64().Draw(t, "integer"))
	}
}

// This test fails if a CodeFields method omits an exported field.
func TestRecordsKeepEveryExportedField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for i, expected := range listEmptyRecords() {
			drawExportedFields(t, reflect.ValueOf(expected).Elem())
			encoded, decoded := store.Encode(expected), listEmptyRecords()[i]
			if err := store.Decode(encoded, decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
				t.Fatalf("decoded %#v with error %v, expected %#v", decoded, err, expected)
			}
			if store.Decode(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "size")], decoded) == nil || store.Decode(append(encoded, 0), decoded) == nil {
				t.Fatalf("a truncated or extended %T decoded", expected)
			}
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	for _, record := range append(listEmptyRecords(), &conversationRecord{Contact: new(contactRecord), Group: new(groupRecord)}) {
		f.Add(store.Encode(record))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for i, first := range listEmptyRecords() {
			if second := listEmptyRecords()[i]; store.Decode(encoded, first) == nil {
				if err := store.Decode(store.Encode(first), second); err != nil || !reflect.DeepEqual(first, second) {
					t.Fatalf("decoded %#v with error %v, expected %#v", second, err, first)
				}
			}
		}
	})
}
