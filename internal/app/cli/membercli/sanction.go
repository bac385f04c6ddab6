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
