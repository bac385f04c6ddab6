package client

import (
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/history/migration"
)

// migrateHistory precedes loadProfile. Each call of run is one batch.
func migrateHistory(e *environment.Environment, run func(batch func() error) error) (err error) {
	for isDone := false; !isDone && err == nil; {
		err = run(func() error {
			isDone = migration.RunBatch(&e.DB)
			return e.DB.Err()
		})
	}
	return err
}
