package website

import (
	"bytes"
	"compress/gzip"
	"io"

	"github.com/andybalholm/brotli"
)

const (
	identityEncoding = "identity"
	// brotliWindowBits is the largest window that browsers accept.
	brotliWindowBits = 24
)

// encoding is a Content-Encoding of which a build has precompressed copies.
type encoding struct {
	name, extension string
	newWriter       func(output io.Writer, isFast bool) io.WriteCloser
	newReader       func(input io.Reader) (io.Reader, error)
}

// encodings is in the order of preference.
var encodings = []encoding{
	{
		name: "br", extension: ".br",
		newWriter: func(output io.Writer, isFast bool) io.WriteCloser {
			if isFast {
				return brotli.NewWriterLevel(output, brotli.BestSpeed)
			}
			return brotli.NewWriterOptions(output, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: brotliWindowBits})
		},
		newReader: func(input io.Reader) (io.Reader, error) { return brotli.NewReader(input), nil },
	},
	{
		name: "gzip", extension: ".gz",
		newWriter: func(output io.Writer, isFast bool) io.WriteCloser {
			level := gzip.BestCompression
			if isFast {
				level = gzip.BestSpeed
			}
			writer, _ := gzip.NewWriterLevel(output, level) // It fails only for an invalid level.
			return writer
		},
		newReader: func(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) },
	},
}

func listAcceptedEncodings() []string {
	names := []string{identityEncoding}
	for _, format := range encodings {
		names = append(names, format.name)
	}
	return names
}

// hasContents reports whether encoded decodes to expected. It decodes at most one byte more, and takes an unknown encoding as identity.
func hasContents(encodingName string, encoded io.Reader, expected []byte) (isEqual bool, err error) {
	decoded := encoded
	for _, format := range encodings {
		if format.name == encodingName {
			if decoded, err = format.newReader(encoded); err != nil {
				return false, err
			}
		}
	}
	contents, err := io.ReadAll(io.LimitReader(decoded, int64(len(expected))+1))
	return err == nil && bytes.Equal(contents, expected), err
}
