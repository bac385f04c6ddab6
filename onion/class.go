package onion

import "fmt"

// Class is a traffic class. Each class has its own rounds and sizes, and an onion opens only in the class for which it was built.
type Class uint8

// The classes, in order of priority. The values are part of the wire format.
const (
	// ClassWrite carries writes, reads and queries. It is franked.
	ClassWrite Class = 0
	// ClassRead carries reads and queries. Its reply is a page, which shows a mailbox as of one committed write round.
	ClassRead Class = 1
	// ClassUpload carries the chunks of files. Its reply is an acknowledgement.
	ClassUpload Class = 2
	// ClassCount is the number of classes.
	ClassCount = 3
)

// String returns the class's name in lower case.
func (c Class) String() string {
	if c >= ClassCount {
		return fmt.Sprintf("class %d", uint8(c))
	}
	return [ClassCount]string{"write", "read", "upload"}[c]
}

// IsFranked reports whether the class's onions have mask seeds and trailers.
func (c Class) IsFranked() bool { return c == ClassWrite }

// permitsOperation is false for an unknown kind.
func (c Class) permitsOperation(kind OperationKind) bool {
	switch kind {
	case OperationNoop:
		return true
	case OperationRead, OperationQuery:
		return c != ClassUpload
	case OperationWrite:
		return c == ClassWrite
	case OperationReadNewest, OperationReadChunk:
		return c == ClassRead
	default:
		return kind == OperationStoreChunk && c == ClassUpload
	}
}
