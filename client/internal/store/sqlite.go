package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"path/filepath"
	"syscall"

	"github.com/ncruces/go-sqlite3"

	"hushmarket.example/hush/internal/base/preempt"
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
	directory  string
	connection *sqlite3.Conn
	// idleStatements caches prepared statements by their text.
	idleStatements map[string]*sqlite3.Stmt
	err            error
}

// openDatabase reads every page if isChecked is set. Otherwise damage appears when a statement reaches it.
func openDatabase(directory, passphrase string, isChecked bool) (*sqliteStore, error) {
	key, err := readKeyFile(directory, passphrase)
	if err != nil {
		return nil, err
	}
	return openDatabaseWithKey(directory, key, isChecked)
}

func openDatabaseWithKey(directory string, key [32]byte, isChecked bool) (*sqliteStore, error) {
	s := &sqliteStore{directory: directory, idleStatements: map[string]*sqlite3.Stmt{}}
	if s.err = s.classifyError(s.openConnection(key)); isChecked {
		s.executeQuery("PRAGMA quick_check(1)", func(row *sqlite3.Stmt) bool {
			if row.ColumnText(0) != "ok" {
				s.err = sqlite3.CORRUPT
			}
			return false
		})
	}
	if s.err != nil {
		return nil, errors.Join(s.err, s.Close())
	}
	return s, nil
}

// classifyError turns a failed checksum, which SQLite calls a disk I/O error, into ErrDamaged.
func (s *sqliteStore) classifyError(err error) error {
	if errors.Is(err, sqlite3.IOERR_DATA) || errors.Is(err, sqlite3.IOERR_SHORT_READ) || errors.Is(err, sqlite3.CORRUPT) ||
		errors.Is(err, sqlite3.NOTADB) {
		return markDamaged(s.directory, databaseFileName, errors.New("a page is missing or fails its checksum"))
	}
	if errors.Is(err, sqlite3.FULL) && !errors.Is(err, syscall.ENOSPC) { // A rollback makes the library forget the system's error.
		return fmt.Errorf("%w: %w", err, syscall.ENOSPC)
	}
	return err
}

func (s *sqliteStore) openConnection(key [32]byte) (err error) {
	path := filepath.ToSlash(filepath.Join(s.directory, databaseFileName))
	uri := url.URL{Scheme: "file", OmitHost: true, Path: path, RawQuery: "vfs=" + vfsName}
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
	return s.connection.Exec(platformStatements + setupStatements)
}

// executeQuery runs query, and calls handleRow for each row until it returns false.
func (s *sqliteStore) executeQuery(query string, handleRow func(*sqlite3.Stmt) bool, arguments ...[]byte) {
	if s.err != nil {
		return
	}
	preempt.Yield()
	statement := s.idleStatements[query]
	delete(s.idleStatements, query)
	if statement == nil {
		if statement, _, s.err = s.connection.Prepare(query); s.err != nil {
			s.err = s.classifyError(s.err)
			return
		}
	}
	for i, argument := range arguments {
		s.err = cmp.Or(s.err, statement.BindBlob(i+1, argument))
	}
	for s.err == nil && statement.Step() && handleRow(statement) {
		preempt.Yield()
	}
	if s.err = cmp.Or(s.err, statement.Err(), statement.Reset()); s.err != nil {
		s.err = s.classifyError(s.err)
	}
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
	return errors.Join(err, s.connection.Close())
}
