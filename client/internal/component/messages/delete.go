package messages

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// PostFragments names the fragments that remain in schema.TableFragments after a post's assembly.
type PostFragments struct {
	Keys      [][]byte
	IsDeleted bool
}

func BuildPostFragmentsKey(groupID, postID schema.ID) []byte {
	return schema.BuildScopedKey(groupID, schema.DeriveID(append([]byte("post fragments\x00"), postID[:]...)))
}

func (t *Table) ErasePostFragments(post *schema.Message) {
	key := BuildPostFragmentsKey(post.ConversationID, post.ID)
	if fragments := database.FindTransient[PostFragments](&t.DB, key); fragments != nil {
		for _, fragmentKey := range fragments.Keys {
			t.DB.Delete(fragmentKey)
		}
	}
	database.PutTransient(&t.DB, key, t.Clock.GetCurrentRound(), PostFragments{IsDeleted: true})
}
