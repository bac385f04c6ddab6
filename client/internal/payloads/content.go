package payloads

import (
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// NewContentPayload returns a payload that franks content, which the caller has validated.
func NewContentPayload(content franking.Content) *hushpb.Payload {
	encoded, err := content.Encode()
	if err != nil {
		panic(err)
	}
	seed := franking.NewSeed()
	return &hushpb.Payload{Content: encoded, Seed: seed[:]}
}

// IsTextPayload reports whether payload is a text or an action. Both are delivered by the same rules.
func IsTextPayload(payload *hushpb.Payload) bool {
	content, err := franking.ParseContent(payload.GetContent())
	return err == nil && payload.GetPinId() == nil && (content.Kind.IsMessage() || content.Kind.IsAction())
}

// FindPayloadName returns the display name that payload carries, or "".
func FindPayloadName(payload *hushpb.Payload) string {
	encoded := payload.GetContent()
	if payload.GetIsPaired() {
		encoded = payload.PairedName
	}
	switch content, _ := franking.ParseContent(encoded); content.Kind {
	case franking.KindDisplayName:
		return content.Text
	case franking.KindContactRequest:
		return content.Name
	default:
		return ""
	}
}

// IsOrderedPayload reports whether the sequence number of payload decides its effect.
func IsOrderedPayload(payload *hushpb.Payload) bool {
	_, isTimer := payload.GetControl().(*hushpb.Payload_TimerSeconds)
	content, _ := franking.ParseContent(payload.GetContent())
	isGroupName := content.Kind == franking.KindGroupName && payload.GetControl() == nil
	return isTimer || isGroupName || IsTextPayload(payload) || FindPayloadName(payload) != ""
}
