package account

import (
	"reflect"
	"testing"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

func TestRecordWithFewerFieldsIsDecoded(t *testing.T) {
	key := Key{Kind: KindName}
	var record Record
	err := store.Decode(store.Encode(struct {
		Key                    Key
		Value                  []byte
		Timestamp, LoggedRound uint64
	}{key, []byte{1}, 2, 3}), &record)
	expected := Record{Register: Register{Key: key, Value: []byte{1}, Timestamp: 2}, LoggedRound: 3}
	if err != nil || !reflect.DeepEqual(record, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", record, err, expected)
	}
}

// TestArrayLengths fails if a type that is encoded as an array gains or loses a field. Its stored values would no longer decode.
func TestArrayLengths(t *testing.T) {
	for _, test := range []struct {
		value          any
		expectedLength int
	}{
		{Key{}, 3}, {Register{}, 3}, {Entry{}, 4}, {Contact{}, 5}, {TimerChange{}, 4}, {Membership{}, 2}, {MembershipEnd{}, 2},
		{Revocation{}, 1}, {Mark{}, 2}, {ChatDeletion{}, 3}, {RetainedTexts{}, 3}, {CheckpointPart{}, 2}, {update.Reference{}, 2},
	} {
		var elements []any
		if err := store.Decode(store.Encode(test.value), &elements); err != nil || len(elements) != test.expectedLength {
			t.Errorf("%T has %d elements with error %v, expected %d", test.value, len(elements), err, test.expectedLength)
		}
	}
}
