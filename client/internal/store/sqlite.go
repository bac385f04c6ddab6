package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/ncruces/go-sqlite3"
	_ "github.com/ncruces/go-sqlite3/vfs/adiantum" // Encrypts every page of the database and its journal.

	"hushmarket.example/hush/internal/base/durable"
)

const (
	lockFileName     = "profile.lock"
	keyFileName      = "profile.key"
	databaseFileName = "profile.db"
)

// Deleted rows are overwritten, and the journal is emptied at each commit. A write-ahead log would
// keep old ratchet keys and deleted messages.
const setupStatements = `
	PRAGMA journal_mode = TRUNCATE;
	PRAGMA synchronous = FULL;
	PRAGMA fullfsync = ON;
	PRAGMA secure_delete = ON;
	CREATE TABLE IF NOT EXISTS items (key BLOB PRIMARY KEY, value BLOB NOT NULL)`

type sqliteStore struct {
	lock       *flock.Flock
	connection *sqlite3.Conn
	// idleStatements caches prepared statements by their text.
	idleStatements map[string]*sqlite3.Stmt
	err            error
}

// Open opens the encrypted store in directory, and locks it against other processes until Close.
// If there is none, it creates one if mayCreate is set, and otherwise returns ErrNotFound.
func Open(directory, passphrase string, mayCreate bool) (Store, error) {
	if !mayCreate && !Exists(directory) {
		return nil, ErrNotFound
	}
	if err := durable.MkdirAll(directory); err != nil {
		return nil, err
	}
	s := &sqliteStore{lock: flock.New(filepath.Join(directory, lockFileName)), idleStatements: map[string]*sqlite3.Stmt{}}
	if isLocked, err := s.lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, ErrLocked)
	}
	if err := s.openDatabase(directory, passphrase); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Exists reports whether directory holds a store.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, databaseFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

func (s *sqliteStore) openDatabase(directory, passphrase string) error {
	if passphrase == "" {
		return errors.New("the passphrase is empty")
	}
	// The key file is durable before the database exists, and is never replaced after that.
	loadKey := createKeyFile
	if Exists(directory) {
		loadKey = readKeyFile
	}
	key, err := loadKey(filepath.Join(directory, keyFileName), passphrase)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, databaseFileName)
	if !Exists(directory) {
		if err := durable.WriteFile(path, nil); err != nil { // SQLite would create it world-readable.
			return err
		}
	}
	uri := url.URL{Scheme: "file", OmitHost: true, Path: filepath.ToSlash(path), RawQuery: "vfs=adiantum"}
	if s.connection, err = sqlite3.Open(uri.String()); err != nil {
		return err
	}
	// Until a statement has read the header, EnableChecksums finds none and rewrites the whole file.
	if err := s.connection.Exec(fmt.Sprintf("PRAGMA hexkey = '%x'; PRAGMA temp_store = MEMORY; PRAGMA schema_version", key)); err != nil {
		return err
	}
	// Adiantum does not authenticate, but any change scrambles a whole page, which then fails its checksum.
	if err := s.connection.EnableChecksums("main"); err != nil {
		return err
	}
	return s.connection.Exec(setupStatements)
}

// executeQuery runs query, and calls handleRow for each row until it returns false.
func (s *sqliteStore) executeQuery(query string, handleRow func(*sqlite3.Stmt) bool, arguments ...[]byte) {
	if s.err != nil {
		return
	}
	statement := s.idleStatements[query]
	delete(s.idleStatements, query)
	if statement == nil {
		if statement, _, s.err = s.connection.Prepare(query); s.err != nil {
			return
		}
	}
	for i, argument := range arguments {
		s.err = cmp.Or(s.err, statement.BindBlob(i+1, argument))
	}
	for s.err == nil && statement.Step() && handleRow(statement) {
	}
	s.err = cmp.Or(s.err, statement.Err(), statement.Reset())
	if nested := s.idleStatements[query]; nested != nil {
		s.err = cmp.Or(s.err, nested.Close())
	}
	s.idleStatements[query] = statement
}

func (s *sqliteStore) executeWrite(query string, arguments ...[]byte) {
	if s.connection.GetAutocommit() {
		s.executeQuery("BEGIN IMMEDIATE", nil)
	}
	s.executeQuery(query, nil, arguments...)
}

func (s *sqliteStore) Get(key []byte) (value []byte) {
	s.executeQuery("SELECT value FROM items WHERE key = ?", func(row *sqlite3.Stmt) bool {
		value = row.ColumnBlob(0, nil)
		return false
	}, key)
	return value
}

func (s *sqliteStore) Put(key, value []byte) {
	s.executeWrite("INSERT INTO items VALUES (?, ?) ON CONFLICT DO UPDATE SET value = excluded.value", key, value)
}

func (s *sqliteStore) Delete(key []byte) { s.executeWrite("DELETE FROM items WHERE key = ?", key) }

func (s *sqliteStore) Scan(span Span) iter.Seq2[[]byte, []byte] {
	query := "SELECT key, value FROM items WHERE key >= ? AND key < ? ORDER BY key"
	if span.IsDescending {
		query += " DESC"
	}
	return func(yield func(key, value []byte) bool) {
		s.executeQuery(query, func(row *sqlite3.Stmt) bool {
			return yield(row.ColumnBlob(0, nil), row.ColumnBlob(1, nil))
		}, span.Start, span.End)
	}
}

func (s *sqliteStore) Commit() error {
	if !s.connection.GetAutocommit() {
		s.executeQuery("COMMIT", nil)
	}
	return s.err
}

func (s *sqliteStore) Close() error {
	var err error
	for _, statement := range s.idleStatements {
		err = errors.Join(err, statement.Close())
	}
	return errors.Join(err, s.connection.Close(), s.lock.Close())
}
