package database

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/testutil"
)

// callLog records the calls of the hooks and of Commit.
type callLog struct {
	store.Store
	calls     []string
	commitErr error
}

func (l *callLog) BeginTransaction() { l.calls = append(l.calls, "begin") }
func (l *callLog) PrepareCommit()    { l.calls = append(l.calls, "prepare") }
func (l *callLog) HandleStop()       { l.calls = append(l.calls, "stop") }

func (l *callLog) EndTransaction(isCommitted bool) {
	l.calls = append(l.calls, fmt.Sprint("end ", isCommitted))
}

func (l *callLog) Commit() error {
	if l.calls = append(l.calls, "commit"); l.commitErr != nil {
		return l.commitErr
	}
	return l.Store.Commit()
}

func (l *callLog) expectCalls(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(l.calls, expected) {
		t.Fatalf("the calls are %q, expected %q", l.calls, expected)
	}
}

func newTestDB() (*DB, *callLog) {
	db, log := new(DB), &callLog{Store: store.NewMemory()}
	db.Init(log, log)
	return db, log
}

type counter struct {
	Name  string
	Count int
}

func (c *counter) GetKey() []byte { return []byte("counter/" + c.Name) }

func TestRecordIsStoredAsItIsAtTheCommit(t *testing.T) {
	db, log := newTestDB()
	testutil.PanicOnError(db.Run(func() error {
		kept, deleted := &counter{Name: "kept"}, &counter{Name: "deleted"}
		db.SaveRecord(kept)
		db.SaveRecord(deleted)
		db.DeleteRecord(deleted)
		kept.Count = 7
		return nil
	}))
	log.expectCalls(t, "begin", "prepare", "commit", "end true")
	if stored := ListValues[counter](db, []byte("counter/")); len(stored) != 1 || *stored[0] != (counter{"kept", 7}) {
		t.Fatalf("the store holds %+v, expected only kept with count 7", stored)
	}
}

func TestHasWritesCoversOneTransaction(t *testing.T) {
	db, _ := newTestDB()
	for name, write := range map[string]func(){
		"PutValue":   func() { db.PutValue([]byte("key"), 1) },
		"Delete":     func() { db.Delete([]byte("key")) },
		"SaveRecord": func() { db.SaveRecord(&counter{}) },
	} {
		if testutil.PanicOnError(db.Run(func() error { write(); return nil })); !db.HasWrites() {
			t.Errorf("HasWrites is false after %s", name)
		}
		if testutil.PanicOnError(db.Run(func() error { return nil })); db.HasWrites() {
			t.Errorf("HasWrites is true in the transaction after %s", name)
		}
	}
}

func TestFailedCommitStopsEveryCall(t *testing.T) {
	db, log := newTestDB()
	log.commitErr = errors.New("disk failure")
	waitErrs := make(chan error)
	go func() { waitErrs <- db.WaitUntil(context.Background(), func() bool { return false }) }()
	for _, err := range []error{db.Run(func() error { return nil }), db.Run(func() error { return nil }), <-waitErrs} {
		if !errors.Is(err, log.commitErr) {
			t.Errorf("the error is %v, expected %v", err, log.commitErr)
		}
	}
	log.expectCalls(t, "begin", "prepare", "commit", "stop", "end false")
}

func TestMalformedValuePreventsTheCommit(t *testing.T) {
	db, log := newTestDB()
	_, err := Evaluate(db, func() (bool, error) {
		db.Put([]byte("key"), []byte{0xff})
		return db.LoadValue([]byte("key"), new(counter)), nil
	})
	if log.expectCalls(t, "begin", "stop", "end false"); err == nil {
		t.Fatal("Evaluate returned no error")
	}
}

func TestDeleteTransientsKeepsTheFirstRetainedRound(t *testing.T) {
	db, _ := newTestDB()
	testutil.PanicOnError(db.Run(func() error {
		PutTransient(db, []byte("t/9"), 9, true)
		PutTransient(db, []byte("t/10"), 10, true)
		db.DeleteTransients(store.SelectPrefix([]byte("t/")), 10)
		return nil
	}))
	if FindTransient[bool](db, []byte("t/9")) != nil || FindTransient[bool](db, []byte("t/10")) == nil {
		t.Fatalf("the keys are %q, expected only t/10", db.ListKeys([]byte("t/")))
	}
}
