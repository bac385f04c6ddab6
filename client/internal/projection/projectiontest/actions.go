package projectiontest

import (
	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// Target is the text that each drawn action modifies.
var Target = update.Reference{Author: Authors[1], ID: update.ID{1}}

// DrawActions returns distinct actions on Target. Their sequence numbers often collide, and only those of Authors[0] are void.
func DrawActions(t *rapid.T) (actions []update.Update) {
	for index := range rapid.IntRange(0, 30).Draw(t, "action count") {
		body, _ := franking.Content{Kind: franking.KindReaction, Text: rapid.SampledFrom([]string{"", "👍", "🔥"}).Draw(t, "emoji")}.Encode()
		author := rapid.SampledFrom(Authors).Draw(t, "author")
		actions = append(actions, update.Update{
			Reference: update.Reference{Author: author, ID: update.ID{byte(index * 37), 2}}, Target: Target, Body: body,
			Kind: rapid.SampledFrom(update.ActionKinds).Draw(t, "kind"), Sequence: rounds.Draw(t, "sequence"),
			Option: rapid.Uint8Range(0, 2).Draw(t, "option"), IsVoid: author == Authors[0] && rapid.Bool().Draw(t, "IsVoid"),
		})
	}
	return actions
}
