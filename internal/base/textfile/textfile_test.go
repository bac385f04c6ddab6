package textfile

import (
	"errors"
	"strings"
	"testing"
)

func TestRead(t *testing.T) {
	const maxSize = 4
	for input, expected := range map[string]string{
		"é\r\n":                        "é\r\n",
		"\xef\xbb\xbfé\r\n":            "é\r\n",
		"\xff\xfe\xe9\x00\r\x00\n\x00": "é\r\n",
		"\xfe\xff\x00\xe9\x00\r\x00\n": "é\r\n",
		"caf\xe9":                      "caf\xe9",
		"":                             "",
	} {
		if actual, err := Read(strings.NewReader(input), maxSize); actual != expected || err != nil {
			t.Errorf("Read(%q) = %q, %v; expected %q", input, actual, err, expected)
		}
	}
	if _, err := Read(strings.NewReader("12345"), maxSize); !errors.Is(err, ErrTooLarge) {
		t.Errorf("error = %v, expected ErrTooLarge", err)
	}
}
