package client

import "hushmarket.example/hush/client/internal/history/migration"

// migrateHistory precedes loadProfile. Each call of run is one batch.
func (e *environment) migrateHistory(run func(batch func() error) error) (err error) {
	for isDone := false; !isDone && err == nil; {
		err = run(func() error {
			isDone = migration.RunBatch(&e.db)
			return e.db.Err()
		})
	}
	return err
}
