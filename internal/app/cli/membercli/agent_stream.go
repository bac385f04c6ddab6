package membercli

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// filePartSize bounds the copy that gob makes of a file.
const filePartSize = 1 << 20

// agentResponse is one part of a forwarded command's result. Output precedes ErrorOutput.
type agentResponse struct {
	Output, ErrorOutput []byte
	// IsFinal means that the command has returned, with Error if it failed.
	IsFinal bool
	Error   string
	// NeedsAcknowledgement asks the caller for one byte once it has written Output.
	NeedsAcknowledgement bool
	// File asks the caller to write a file. Each following response has its next part in FileData, until one has IsFileComplete.
	File           *outputFile
	FileData       []byte
	IsFileComplete bool
}

// responseStream sends a forwarded command's standard error as it is written. It buffers standard output,
// which tables write cell by cell, until the next response. It is safe for concurrent use.
type responseStream struct {
	mutex   sync.Mutex
	encoder *gob.Encoder
	output  []byte
	// acknowledgements is nil if the caller, of an earlier release, sends none.
	acknowledgements chan struct{}
	canWriteFiles    bool
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (s *responseStream) writeOutput(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *responseStream) writeErrorOutput(data []byte) (int, error) {
	if err := s.sendResponse(agentResponse{ErrorOutput: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *responseStream) sendFile(file outputFile, write contentWriter) error {
	if !s.canWriteFiles {
		return errors.New("upgrade required: this command is from an earlier release than the running client")
	}
	if err := s.sendResponse(agentResponse{File: &file}); err != nil {
		return err
	}
	if err := write(writerFunc(func(data []byte) (int, error) {
		for part := range slices.Chunk(data, filePartSize) {
			if err := s.sendResponse(agentResponse{FileData: part}); err != nil {
				return 0, err
			}
		}
		return len(data), nil
	})); err != nil {
		return err
	}
	return s.sendResponse(agentResponse{IsFileComplete: true})
}

// receiveFile copies the parts that follow agentResponse.File to output.
func receiveFile(decoder *gob.Decoder, output io.Writer) error {
	for {
		var response agentResponse
		if err := decoder.Decode(&response); err != nil {
			return explainUnanswered(err)
		}
		if response.IsFinal {
			return errors.New(response.Error)
		}
		if _, err := output.Write(response.FileData); err != nil || response.IsFileComplete {
			return err
		}
	}
}

// sendResponse sends response with the buffered standard output.
func (s *responseStream) sendResponse(response agentResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response.Output, s.output = s.output, nil
	return s.encoder.Encode(response)
}

// readAcknowledgements returns when the caller exits.
func (s *responseStream) readAcknowledgements(connection io.Reader) {
	for {
		if _, err := io.ReadFull(connection, make([]byte, 1)); err != nil {
			return
		}
		select {
		case s.acknowledgements <- struct{}{}:
		default:
		}
	}
}

// flushOutput returns nil once the user's own process has written the standard output of the command with ctx.
func flushOutput(ctx context.Context) error {
	call, isForwarded := ctx.Value(forwardedKey{}).(forwardedCall)
	if !isForwarded || call.stream.acknowledgements == nil {
		return nil
	}
	if err := call.stream.sendResponse(agentResponse{NeedsAcknowledgement: true}); err != nil {
		return err
	}
	select {
	case <-call.stream.acknowledgements:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// copyResponses writes each response from connection as it arrives, and returns the command's error.
func copyResponses(connection io.ReadWriter, output, errorOutput io.Writer, writeFile func(outputFile, contentWriter) error) error {
	for decoder := gob.NewDecoder(connection); ; {
		var response agentResponse
		if err := decoder.Decode(&response); err != nil {
			return explainUnanswered(err)
		}
		if _, err := output.Write(response.Output); err != nil {
			return err
		}
		_, _ = errorOutput.Write(response.ErrorOutput) // A command that is not forwarded also ignores this error.
		if response.File != nil {
			if err := writeFile(*response.File, func(file io.Writer) error { return receiveFile(decoder, file) }); err != nil {
				return err
			}
		}
		if response.NeedsAcknowledgement {
			if _, err := connection.Write([]byte{0}); err != nil {
				return explainUnanswered(err)
			}
		}
		if response.Error != "" {
			return errors.New(response.Error)
		} else if response.IsFinal {
			return nil
		}
	}
}

func explainUnanswered(err error) error {
	return fmt.Errorf("the running client did not answer, so the command may or may not have taken effect: %w", err)
}
