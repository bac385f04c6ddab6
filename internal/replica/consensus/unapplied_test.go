package consensus

import "testing"

func TestUnappliedCommandsEndWithTheirCommit(t *testing.T) {
	s, leader, _ := startScenario(1, 3)
	s.commitCommand(leader)
	node := leader.process.node
	node.Propose(NewProposalBuffer([]byte("command")))
	s.flushOutput(leader)
	if commands := node.ListUnappliedCommands(); len(commands) != 1 || string(commands[0]) != "command" {
		t.Fatalf("the unapplied commands are %q, expected the proposal", commands)
	}
	s.runUntil("no command is unapplied", func() bool { return len(node.ListUnappliedCommands()) == 0 })
}
