package history

import (
	"bytes"
	"errors"
	"fmt"
	"os"
)

// Visitor consumes the files of one run, one after another.
type Visitor interface {
	StartFile(Header) error
	AddEvent(Event)
	FinishFile()
}

// VisitFiles reads each file once for all visitors. The files must be different slices of one run.
func VisitFiles(paths []string, visitors ...Visitor) error {
	if len(paths) == 0 {
		return errors.New("no history file was given")
	}
	headers := map[int]Header{}
	for _, path := range paths {
		if err := visitFile(path, headers, visitors); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func visitFile(path string, headers map[int]Header, visitors []Visitor) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := NewReader(file)
	if err != nil {
		return err
	}
	if err := addHeader(headers, reader.Header); err != nil {
		return err
	}
	for _, visitor := range visitors {
		if err := visitor.StartFile(reader.Header); err != nil {
			return err
		}
		defer visitor.FinishFile()
	}
	return reader.ReadEvents(func(event Event) {
		for _, visitor := range visitors {
			visitor.AddEvent(event)
		}
	})
}

// addHeader adds header to headers, which is keyed by slice index.
func addHeader(headers map[int]Header, header Header) error {
	for index, other := range headers {
		if header.Workload != other.Workload || header.Slice.Count != other.Slice.Count || !bytes.Equal(header.Genesis, other.Genesis) {
			return errors.New("its workload, slice count or network differs from that of the first file")
		}
		if index == header.Slice.Index {
			return fmt.Errorf("slice %d was given twice", index)
		}
	}
	headers[header.Slice.Index] = header
	return nil
}
