package membercli

import (
	"cmp"
	"fmt"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/safetext"
)

func formatSanction(sanction client.Sanction) string {
	return fmt.Sprintf("Reason: %s. For questions or an appeal: %s",
		cmp.Or(string(sanction.Reason), "breaking this network's rules"), cmp.Or(safetext.Escape(sanction.Contact), "ask whoever gave you your invite code"))
}

// formatSuspension returns the terms of the member's suspension.
func (i *invocation) formatSuspension() string {
	suspension := i.GetStatus().Suspension
	text := formatSanction(suspension) + "\nYou can also run 'hush appeal'."
	if !suspension.EndsAt.IsZero() {
		text = "It ends at " + i.caller.Zone.FormatTime(suspension.EndsAt) + ". " + text
	}
	return text
}
