package group

import (
	"encoding/binary"
	"slices"
)

// MaxPinCount is the most pinned posts of a version. Its description is not counted.
const MaxPinCount = 5

// Pin names a pinned post or a description. A version holds no text, because only its author can frank that (I2).
// The fields are encoded in order.
type Pin struct {
	Author [32]byte
	// ID is that of the post, or is random for a description.
	ID            [8]byte
	IsDescription bool
}

// PinEdit adds Pin to a version's pins, or removes it. For a description, it also removes the previous one.
type PinEdit struct {
	Pin      Pin
	IsPinned bool
}

// Apply returns a new slice. It fails if that would have over MaxPinCount posts.
func (e PinEdit) Apply(pins []Pin) (_ []Pin, ok bool) {
	if e.IsPinned && slices.Contains(pins, e.Pin) {
		return slices.Clone(pins), true
	}
	edited := slices.DeleteFunc(slices.Clone(pins), func(pin Pin) bool { return pin == e.Pin || pin.IsDescription && e.Pin.IsDescription })
	if e.IsPinned {
		edited = append(edited, e.Pin)
	}
	if !arePinsValid(edited) {
		return pins, false
	}
	return edited, true
}

// ListPinEdits returns the edits that turn previous into next, removals first.
func ListPinEdits(previous, next []Pin) (edits []PinEdit) {
	hasDescription := slices.ContainsFunc(next, func(pin Pin) bool { return pin.IsDescription })
	for _, pin := range previous {
		if !slices.Contains(next, pin) && (!pin.IsDescription || !hasDescription) {
			edits = append(edits, PinEdit{pin, false})
		}
	}
	for _, pin := range next {
		if !slices.Contains(previous, pin) {
			edits = append(edits, PinEdit{pin, true})
		}
	}
	return edits
}

func arePinsValid(pins []Pin) bool {
	counts := map[bool]int{}
	for index, pin := range pins {
		if counts[pin.IsDescription]++; slices.Index(pins, pin) != index {
			return false
		}
	}
	return counts[false] <= MaxPinCount && counts[true] <= 1
}

// EncodePins never returns nil, which in a GroupChange would keep the base version's pins.
func EncodePins(pins []Pin) []byte {
	encoded, _ := binary.Append([]byte{}, binary.BigEndian, pins) // A fixed-size element always encodes.
	return encoded
}

func parsePins(encoded []byte) (pins []Pin, ok bool) {
	pinSize := binary.Size(Pin{})
	if len(encoded)%pinSize != 0 || len(encoded) > (MaxPinCount+1)*pinSize {
		return nil, false
	}
	if len(encoded) == 0 {
		return nil, true
	}
	pins = make([]Pin, len(encoded)/pinSize)
	_, err := binary.Decode(encoded, binary.BigEndian, pins)
	return pins, err == nil && arePinsValid(pins)
}

// findPinReproposal returns the pin edits of discarded that no version of later, the chain since then, has had or has overruled.
func findPinReproposal(discarded *Version, later []*Version) []PinEdit {
	return slices.DeleteFunc(ListPinEdits(discarded.Parent.Pins, discarded.Pins), func(edit PinEdit) bool {
		return slices.ContainsFunc(later, func(version *Version) bool {
			return slices.Contains(version.Pins, edit.Pin) == edit.IsPinned ||
				version != later[0] && slices.ContainsFunc(ListPinEdits(version.Parent.Pins, version.Pins), edit.hasSameTarget)
		})
	})
}

func (e PinEdit) hasSameTarget(other PinEdit) bool {
	return e.Pin == other.Pin || e.Pin.IsDescription && other.Pin.IsDescription
}
