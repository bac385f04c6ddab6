// Package textfile reads text as editors and shells save it.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrTooLarge means that the decoded text exceeds the caller's maxSize.
var ErrTooLarge = errors.New("the text is too long")

// NewReader removes a byte order mark, and converts to UTF-8 if the mark is of UTF-16. Input without a mark is unchanged.
func NewReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// Read returns all of NewReader(input), or ErrTooLarge if that exceeds maxSize bytes.
func Read(input io.Reader, maxSize int) (string, error) {
	text, err := io.ReadAll(io.LimitReader(NewReader(input), int64(maxSize)+1))
	if len(text) > maxSize {
		return "", fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, maxSize)
	}
	return string(text), err
}

// ReadFile is Read for the file at path. Its errors name path.
func ReadFile(path string, maxSize int) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := Read(file, maxSize)
	if errors.Is(err, ErrTooLarge) {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return text, err
}
