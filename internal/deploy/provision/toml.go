package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"hushmarket.example/hush/internal/base/textfile"
)

// fileFormat is the value of the "format" key of node.toml and topology.toml.
const fileFormat = 1

// newTextReader returns data as UTF-8 without a byte order mark.
func newTextReader(data []byte) io.Reader {
	return textfile.NewReader(bytes.NewReader(data))
}

// decodeText is newTextReader for a parser that takes bytes.
func decodeText(data []byte) ([]byte, error) { return io.ReadAll(newTextReader(data)) }

// DecodeTOML refuses unknown keys, and gives the line of each error.
func DecodeTOML(data []byte, target any) error {
	err := toml.NewDecoder(newTextReader(data)).DisallowUnknownFields().Decode(target)
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		var problems []error
		for _, problem := range unknown.Errors {
			line, _ := problem.Position()
			problems = append(problems, fmt.Errorf("line %d: unknown key %q", line, strings.Join(problem.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	if problem, found := errors.AsType[*toml.DecodeError](err); found {
		line, _ := problem.Position()
		return fmt.Errorf("line %d:\n%s", line, problem.String())
	}
	return err
}

func validateFormat(format int) error {
	if format != fileFormat {
		return fmt.Errorf("format is %d, expected the line 'format = %d'", format, fileFormat)
	}
	return nil
}

// validateAddress checks a host:port. Only an address to listen on may omit the host.
func validateAddress(key, address string, requiresHost bool) error {
	host, port, err := net.SplitHostPort(address)
	number, portError := strconv.ParseUint(port, 10, 16)
	if err != nil || portError != nil || number == 0 || strings.ContainsAny(host, " \t/") || requiresHost && host == "" {
		return fmt.Errorf("%s is %q, expected HOST:PORT", key, address)
	}
	return nil
}
