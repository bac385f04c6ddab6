package store

import (
	"bytes"
	"encoding/binary"
)

// Record is a pointer to a value that each message reads or writes. It is encoded without reflection.
type Record interface {
	// CodeFields passes every exported field to coder. Their order is part of the disk format.
	CodeFields(coder *Coder)
}

// Coder either encodes or decodes the fields that it is given, so one list of fields serves both.
// Integers are varints. Slices and strings follow their length, and arrays stand alone.
type Coder struct {
	// data is the output so far, or the remaining input.
	data                    []byte
	isDecoding, isMalformed bool
}

// CodeInteger codes an integer of any size.
func CodeInteger[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *Coder, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*value))
		return
	}
	decoded, size := binary.Uvarint(c.data)
	if *value = T(decoded); size <= 0 || uint64(*value) != decoded {
		c.rejectInput()
		return
	}
	c.data = c.data[size:]
}

func (c *Coder) rejectInput() { c.data, c.isMalformed = nil, true }

// CodeUint64s is CodeInteger for each value.
func (c *Coder) CodeUint64s(values ...*uint64) {
	for _, value := range values {
		CodeInteger(c, value)
	}
}

// CodeFlags codes up to eight booleans as the bits of one integer.
func (c *Coder) CodeFlags(flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	if CodeInteger(c, &bits); c.isDecoding {
		for i, flag := range flags {
			*flag = bits>>i&1 == 1
		}
	}
}

// CodeArrays codes byte arrays, each given as a slice of the whole array.
func (c *Coder) CodeArrays(arrays ...[]byte) {
	for _, array := range arrays {
		if c.isDecoding {
			copy(array, c.takeBytes(len(array)))
		} else {
			c.data = append(c.data, array...)
		}
	}
}

func (c *Coder) takeBytes(size int) (taken []byte) {
	if size > len(c.data) {
		c.rejectInput()
		return nil
	}
	taken, c.data = c.data[:size], c.data[size:]
	return taken
}

// codeLength returns the length. A decoded one is at most the size of the remaining input.
func (c *Coder) codeLength(length int) int {
	if CodeInteger(c, &length); c.isDecoding && (length < 0 || length > len(c.data)) {
		c.rejectInput()
		return 0
	}
	return length
}

// CodeBytes codes a byte slice. An empty one decodes as nil.
func (c *Coder) CodeBytes(value *[]byte) {
	if size := c.codeLength(len(*value)); !c.isDecoding {
		c.data = append(c.data, *value...)
	} else if *value = nil; size > 0 {
		*value = bytes.Clone(c.takeBytes(size))
	}
}

// CodeString codes a string.
func CodeString[T ~string](c *Coder, value *T) {
	if size := c.codeLength(len(*value)); c.isDecoding {
		*value = T(c.takeBytes(size))
	} else {
		c.data = append(c.data, *value...)
	}
}

// CodeSlice codes a slice with codeElement, which must code at least one byte.
func CodeSlice[S ~[]T, T any](c *Coder, values *S, codeElement func(*T, *Coder)) {
	if length := c.codeLength(len(*values)); c.isDecoding {
		*values = make(S, length)
	}
	for i := range *values {
		codeElement(&(*values)[i], c)
	}
}

// CodePointer codes a pointer, which may be nil, and its target with codeTarget.
func CodePointer[T any](c *Coder, pointer **T, codeTarget func(*T, *Coder)) {
	isPresent := *pointer != nil
	if c.CodeFlags(&isPresent); c.isDecoding {
		if *pointer = nil; isPresent {
			*pointer = new(T)
		}
	}
	if isPresent {
		codeTarget(*pointer, c)
	}
}

// CodeValue codes a Record by its fields, and any other value as a byte slice of CBOR.
func CodeValue[T any](value *T, c *Coder) {
	if record, ok := any(value).(Record); ok {
		record.CodeFields(c)
	} else if !c.isDecoding {
		c.CodeBytes(new(Encode(value)))
	} else if Decode(c.takeBytes(c.codeLength(0)), value) != nil {
		c.rejectInput()
	}
}
