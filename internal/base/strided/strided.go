// Package strided addresses fixed-size elements inside a flat buffer.
package strided

import "fmt"

// View is a bounds-checked sequence of elements. Element i starts at byte
// i*stride. The last element needs only its own size, not a whole stride.
type View struct {
	buffer       []byte
	size, stride int
}

// NewView returns a view of count elements of size bytes, or an error if they
// overlap or do not fit in buffer.
func NewView(buffer []byte, count, size, stride int) (View, error) {
	if stride < size || count > 0 && len(buffer) < (count-1)*stride+size {
		return View{}, fmt.Errorf("buffer of %d bytes with stride %d cannot hold %d elements of %d bytes",
			len(buffer), stride, count, size)
	}
	return View{buffer: buffer, size: size, stride: stride}, nil
}

// At returns element index, with its capacity limited to its size.
func (v View) At(index int) []byte {
	start := index * v.stride
	return v.buffer[start : start+v.size : start+v.size]
}
