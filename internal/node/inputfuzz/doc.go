// Package inputfuzz has only tests. They send generated sequences of members' frames and of other operators' calls
// to a running network, in which no input may end a node.
package inputfuzz
