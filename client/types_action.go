package client

// UnsentAction describes an action of this member that is not delivered.
type UnsentAction struct {
	// ID is for [Client.RetryMessage], [Client.CancelMessage] and [Client.DeleteMessage].
	ID string `json:"id"`
	// Kind is "edit", "deletion", "reaction" or "vote".
	Kind  string       `json:"kind"`
	State MessageState `json:"state"`
}
