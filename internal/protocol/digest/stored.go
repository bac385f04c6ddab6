package digest

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// storedVersion is that of the encoding of Hints in a profile: storedHeader, and then the values, all big-endian.
const storedVersion = 1

type storedHeader struct {
	Version      uint8
	IsIncomplete bool
	Key          [16]byte
	Limit        uint64
}

// MarshalBinary returns the stored encoding of h.
func (h *Hints) MarshalBinary() ([]byte, error) {
	encoded, err := binary.Append(nil, binary.BigEndian, storedHeader{storedVersion, h.isIncomplete, h.key, h.limit})
	if err != nil {
		return nil, err
	}
	return binary.Append(encoded, binary.BigEndian, h.values)
}

// UnmarshalBinary reverses MarshalBinary.
func (h *Hints) UnmarshalBinary(encoded []byte) error {
	var header storedHeader
	headerSize, err := binary.Decode(encoded, binary.BigEndian, &header)
	if err != nil {
		return fmt.Errorf("decode the header of stored hints: %w", err)
	} else if header.Version != storedVersion {
		return fmt.Errorf("stored hints have version %d, expected %d", header.Version, storedVersion)
	}
	values := make([]uint32, (len(encoded)-headerSize)/4)
	valuesSize, err := binary.Decode(encoded[headerSize:], binary.BigEndian, values)
	if err != nil || headerSize+valuesSize != len(encoded) || !slices.IsSorted(values) || header.Limit == 0 {
		return fmt.Errorf("stored hints of %d bytes with limit %d are malformed", len(encoded), header.Limit)
	}
	*h = Hints{key: header.Key, limit: header.Limit, values: values, isIncomplete: header.IsIncomplete}
	return nil
}
