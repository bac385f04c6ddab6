// Package impairment degrades the network and the disk of a node from inside its process, without
// privileges. The fault injector writes a File, and each node that hush-bench runs follows it. The hush
// binary does not contain this package.
package impairment

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const fileName = "impairments-v1.json"

// Impairment describes one node. Members' connections are never affected.
type Impairment struct {
	// BlocksSent and BlocksReceived stall one direction of every connection.
	BlocksSent, BlocksReceived bool
	// BlocksDialed and BlocksAccepted stall both directions, depending on which end opened the connection.
	BlocksDialed, BlocksAccepted bool
	// Peers, if not empty, limits the blocking to connections with these nodes.
	Peers []string
	// LinkDelay is added to each read and each write of a connection, so it also limits the bandwidth.
	LinkDelay time.Duration
	// SyncDelay is added to each sync of a Raft log.
	SyncDelay time.Duration
	// IsDiskFull makes the kernel fail the process's file writes.
	IsDiskFull bool
}

// table is keyed by node name.
type table map[string]Impairment

// isBlocked reports whether bytes from sender to receiver are stalled.
func (t table) isBlocked(sender, receiver string, hasSenderDialed bool) bool {
	return sender != receiver && (t[sender].blocksTraffic(receiver, true, hasSenderDialed) || t[receiver].blocksTraffic(sender, false, !hasSenderDialed))
}

func (i Impairment) blocksTraffic(peer string, isSent, isDialed bool) bool {
	return (len(i.Peers) == 0 || slices.Contains(i.Peers, peer)) &&
		(isSent && i.BlocksSent || !isSent && i.BlocksReceived || isDialed && i.BlocksDialed || !isDialed && i.BlocksAccepted)
}

// File holds the impairments of one cluster. It is safe for concurrent use.
type File struct {
	runDirectory string
	mutex        sync.Mutex
	table        table
}

// NewFile returns the File in the directory of a cluster's PID files.
func NewFile(runDirectory string) *File { return &File{runDirectory: runDirectory, table: table{}} }

// Create makes the nodes that start after it follow the file. Other nodes spend no CPU time on polling.
func (f *File) Create() error {
	if err := os.MkdirAll(f.runDirectory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.runDirectory, fileName), []byte("{}"), 0o600)
}

// IsFollowed reports whether the cluster's nodes obey the file.
func (f *File) IsFollowed() bool {
	_, err := os.Stat(filepath.Join(f.runDirectory, fileName))
	return err == nil
}

// SetImpairment replaces a node's impairment. The zero value ends it.
func (f *File) SetImpairment(nodeName string, impairment Impairment) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.table[nodeName] = impairment
	encoded, err := json.Marshal(f.table)
	if err != nil {
		return err
	}
	// There is no sync, which would delay the fault past its step of the round.
	path := filepath.Join(f.runDirectory, fileName)
	if err := os.WriteFile(path+".tmp", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
