package franking

import (
	"errors"
	"fmt"
)

// Limits of a Content, in bytes.
const (
	MaxTextSize = 8 << 10
	MaxNameSize = 255
	// MaxContentSize is the size of the largest encoded Content.
	MaxContentSize = contentHeaderSize + MaxNameSize + MaxTextSize

	contentVersion    = 1
	contentHeaderSize = 3 // version, kind, name length
)

// ErrInvalidContent is wrapped by every error about a Content or its encoding.
var ErrInvalidContent = errors.New("franking: invalid content")

// ContentKind says how a client displays a Content. It is franked with the
// text, so a reporter cannot present a group name as a message.
type ContentKind uint8

// The content kinds. The values are part of the wire format.
const (
	KindText           ContentKind = 1 // Text is a direct message or a group post.
	KindDisplayName    ContentKind = 2 // Text is the sender's display name.
	KindGroupName      ContentKind = 3 // Text is the name of a group.
	KindContactRequest ContentKind = 4 // Name is the sender's display name and Text is the note.
	// KindControl marks a protocol message that is never displayed and cannot
	// be reported. Text must be empty: keys and identifiers travel beside the
	// Content, so that no report can hold them.
	KindControl ContentKind = 5
)

var contentKindNames = map[ContentKind]string{
	KindText:           "text",
	KindDisplayName:    "display_name",
	KindGroupName:      "group_name",
	KindContactRequest: "contact_request",
	KindControl:        "control",
}

// String returns the kind's name in snake case.
func (k ContentKind) String() string {
	if name, ok := contentKindNames[k]; ok {
		return name
	}
	return fmt.Sprintf("ContentKind(%d)", uint8(k))
}

// Content is the franked part of a message: all the sender-controlled bytes
// that a client displays, and all that a moderator sees. It has no field for a
// recipient, address, group, key or quoted message.
//
// Name and Text are byte-exact and untrusted: they may hold invalid UTF-8 or
// control characters, which the code that displays them must escape.
type Content struct {
	Kind ContentKind
	Name string // Empty unless Kind is KindContactRequest.
	Text string
}

// Encode returns the one encoding of c, which is the input of [Seed.ComputeTag].
func (c Content) Encode() ([]byte, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	encoded := make([]byte, 0, contentHeaderSize+len(c.Name)+len(c.Text))
	encoded = append(encoded, contentVersion, byte(c.Kind), byte(len(c.Name)))
	encoded = append(encoded, c.Name...)
	return append(encoded, c.Text...), nil
}

// ParseContent accepts exactly the outputs of [Content.Encode].
func ParseContent(encoded []byte) (Content, error) {
	if len(encoded) < contentHeaderSize || len(encoded) > MaxContentSize {
		return Content{}, fmt.Errorf("%w: size is %d bytes, expected %d to %d",
			ErrInvalidContent, len(encoded), contentHeaderSize, MaxContentSize)
	}
	version, kind, nameSize, fields := encoded[0], ContentKind(encoded[1]), int(encoded[2]), encoded[contentHeaderSize:]
	if version != contentVersion {
		return Content{}, fmt.Errorf("%w: version is %d, expected %d", ErrInvalidContent, version, contentVersion)
	}
	if nameSize > len(fields) {
		return Content{}, fmt.Errorf("%w: name is truncated", ErrInvalidContent)
	}
	content := Content{Kind: kind, Name: string(fields[:nameSize]), Text: string(fields[nameSize:])}
	if err := content.validate(); err != nil {
		return Content{}, err
	}
	return content, nil
}

func (c Content) validate() error {
	switch {
	case contentKindNames[c.Kind] == "":
		return fmt.Errorf("%w: unknown kind %d", ErrInvalidContent, c.Kind)
	case len(c.Text) > MaxTextSize:
		return fmt.Errorf("%w: text has %d bytes, the limit is %d", ErrInvalidContent, len(c.Text), MaxTextSize)
	case len(c.Name) > MaxNameSize:
		return fmt.Errorf("%w: name has %d bytes, the limit is %d", ErrInvalidContent, len(c.Name), MaxNameSize)
	case c.Name != "" && c.Kind != KindContactRequest:
		return fmt.Errorf("%w: Name must be empty for kind %s", ErrInvalidContent, c.Kind)
	case c.Text != "" && c.Kind == KindControl:
		return fmt.Errorf("%w: Text must be empty for kind %s", ErrInvalidContent, c.Kind)
	}
	return nil
}
