package franking

import (
	"errors"
	"fmt"
)

// Limits of a Content, in bytes.
const (
	MaxTextSize = 8 << 10
	MaxNameSize = 255
	// MaxReactionSize holds the longest emoji sequence, which has 35 bytes.
	MaxReactionSize    = 40
	MaxDescriptionSize = 2 << 10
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
	// KindEdit replaces the text of its sender's message with Text. Neither an edit nor a reaction names its
	// target in the Content, so its report reveals no other message.
	KindEdit             ContentKind = 7
	KindReaction         ContentKind = 8  // Text is an emoji, of at most MaxReactionSize bytes.
	KindPoll             ContentKind = 9  // Text is an encoded [Poll].
	KindGroupDescription ContentKind = 10 // Text is the description of a group. It is empty if that was removed.
	// KindDeletion and KindVote show nothing that their sender wrote. Like KindControl, they have no Text and no report.
	KindDeletion   ContentKind = 11
	KindVote       ContentKind = 12
	KindPinnedText ContentKind = 13 // Text is its sender's pinned post, repeated for members who joined later.
)

// kindRule describes one ContentKind.
type kindRule struct {
	name string
	// hasName allows a Content.Name.
	hasName bool
	// isMessage and isAction are the results of the ContentKind's methods.
	isMessage, isAction bool
	// isControl forbids a Content.Text and a report.
	isControl bool
	// validate checks the kind's own format, and may be nil. Its errors wrap ErrInvalidContent.
	validate func(Content) error
}

var kindRules = map[ContentKind]kindRule{
	KindText:             {name: "text", isMessage: true},
	KindDisplayName:      {name: "display_name"},
	KindGroupName:        {name: "group_name"},
	KindContactRequest:   {name: "contact_request", hasName: true},
	KindControl:          {name: "control", isControl: true},
	KindEdit:             {name: "edit", isAction: true},
	KindReaction:         {name: "reaction", isAction: true, validate: limitTextSize(MaxReactionSize)},
	KindPoll:             {name: "poll", isMessage: true, validate: validatePoll},
	KindGroupDescription: {name: "group_description", validate: limitTextSize(MaxDescriptionSize)},
	KindDeletion:         {name: "deletion", isAction: true, isControl: true},
	KindVote:             {name: "vote", isAction: true, isControl: true},
	KindPinnedText:       {name: "pinned_text"},
}

// String returns the kind's name in snake case.
func (k ContentKind) String() string {
	if k.IsDefined() {
		return kindRules[k].name
	}
	return fmt.Sprintf("ContentKind(%d)", uint8(k))
}

// IsDefined reports whether this release can parse content of kind k.
func (k ContentKind) IsDefined() bool { return kindRules[k].name != "" }

// IsMessage reports whether content of kind k is an item of a conversation's history, as a text is.
func (k ContentKind) IsMessage() bool { return kindRules[k].isMessage }

// IsAction reports whether content of kind k modifies another message, which it does not name.
func (k ContentKind) IsAction() bool { return kindRules[k].isAction }

// IsReportable reports whether moderation accepts a report of content of kind k.
func (k ContentKind) IsReportable() bool { return k.IsDefined() && !kindRules[k].isControl }

// Content is the franked part of a message: all the sender-controlled bytes
// that a client displays, and all that a moderator sees. It has no field for a
// recipient, address, group, key or quoted message.
//
// Name and Text are byte-exact and untrusted: they may hold invalid UTF-8 or
// control characters, which the code that displays them must escape.
type Content struct {
	Kind ContentKind
	Name string // Empty unless Kind defines it.
	Text string
	// Attachment is zero unless Kind is KindText.
	Attachment Attachment `cbor:",omitzero"`
}

// Encode returns the one encoding of c, which is the input of [Seed.ComputeTag].
func (c Content) Encode() ([]byte, error) {
	if !c.Attachment.IsZero() {
		return c.encodeAttachment()
	}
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
	if kind == kindAttachment {
		return parseAttachment(string(fields[:nameSize]), fields[nameSize:])
	}
	content := Content{Kind: kind, Name: string(fields[:nameSize]), Text: string(fields[nameSize:])}
	if err := content.validate(); err != nil {
		return Content{}, err
	}
	return content, nil
}

func (c Content) validate() error {
	switch rule, isDefined := kindRules[c.Kind]; {
	case !isDefined:
		return fmt.Errorf("%w: unknown kind %d", ErrInvalidContent, c.Kind)
	case len(c.Text) > MaxTextSize:
		return fmt.Errorf("%w: text has %d bytes, the limit is %d", ErrInvalidContent, len(c.Text), MaxTextSize)
	case len(c.Name) > MaxNameSize:
		return fmt.Errorf("%w: name has %d bytes, the limit is %d", ErrInvalidContent, len(c.Name), MaxNameSize)
	case c.Name != "" && !rule.hasName:
		return fmt.Errorf("%w: Name must be empty for kind %s", ErrInvalidContent, rule.name)
	case c.Text != "" && rule.isControl:
		return fmt.Errorf("%w: Text must be empty for kind %s", ErrInvalidContent, rule.name)
	case rule.validate != nil:
		return rule.validate(c)
	}
	return nil
}

// limitTextSize returns a kindRule.validate that allows a Text of up to maxSize bytes.
func limitTextSize(maxSize int) func(Content) error {
	return func(c Content) error {
		if len(c.Text) > maxSize {
			return fmt.Errorf("%w: text has %d bytes, the limit for kind %d is %d", ErrInvalidContent, len(c.Text), c.Kind, maxSize)
		}
		return nil
	}
}
