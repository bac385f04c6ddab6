package curvebatch

import "sync"

// This file multiplies public keys by public scalars. It is not constant-time.

const (
	// A comb reads one bit of each word of a scalar at a time.
	combToothCount = len(scalar{})
	combSpacing    = 64
	combEntryCount = 1 << combToothCount
)

// A combTable is an Ed25519 public key A, prepared so that a multiplication needs
// 64 doublings instead of 253. It is immutable.
type combTable struct {
	// entries[j] is the sum of -2^(64i) * A over the bits i of j: one lane of an affinePoint.
	entries [combEntryCount]struct{ yPlusX, yMinusX, t2d laneValue }
	// If isOnCurve is false, entries holds arbitrary field elements.
	isOnCurve bool
}

// A combCache maps public keys to their tables. When it is full, a new key evicts
// an arbitrary one: members recur in a cycle, for which LRU would never hit.
// A nil *combCache holds nothing.
type combCache struct {
	capacity int

	mutex  sync.RWMutex
	tables map[[32]byte]*combTable
}

var keyCache = &combCache{capacity: 1 << 16, tables: map[[32]byte]*combTable{}}

// loadTables sets tables[i] to the table of keys[i], and returns the indexes that have none.
func (c *combCache) loadTables(tables []*combTable, keys [][32]byte) (missingIndexes []int) {
	if c == nil {
		c = new(combCache)
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for i := range keys {
		if tables[i] = c.tables[keys[i]]; tables[i] == nil {
			missingIndexes = append(missingIndexes, i)
		}
	}
	return missingIndexes
}

func (c *combCache) storeTable(key [32]byte, table *combTable) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for evictedKey := range c.tables {
		if len(c.tables) < c.capacity {
			break
		}
		delete(c.tables, evictedKey)
	}
	c.tables[key] = table
}

// getCombTables sets tables[i] to the table of keys[i]. It builds and caches the missing ones.
func (w *workspace) getCombTables(cache *combCache, tables []*combTable, keys [][32]byte) {
	missingIndexes := cache.loadTables(tables, keys)
	for start, end := range splitRange(len(missingIndexes), laneCount) {
		var missingKeys [laneCount][32]byte
		for lane, i := range missingIndexes[start:end] {
			missingKeys[lane] = keys[i]
		}
		newTables := w.buildCombTables(missingKeys[:end-start])
		for lane, i := range missingIndexes[start:end] {
			tables[i] = newTables[lane]
			cache.storeTable(keys[i], tables[i])
		}
	}
}

// buildCombTables returns the tables of up to laneCount keys.
func (w *workspace) buildCombTables(keys [][32]byte) (tables [laneCount]*combTable) {
	var tooth point
	validLanes := tooth.decodeNegated(keys)
	for lane := range keys {
		tables[lane] = &combTable{isOnCurve: validLanes>>lane&1 == 1}
	}

	storeEntry := func(j int, p *point) { w.x[j], w.y[j], w.z[j], w.scratch[j] = p.x, p.y, p.z, p.t }
	storeEntry(0, &identityPoint)
	for i := range combToothCount {
		if i > 0 {
			doublePoint(&tooth, combSpacing)
		}
		w.addend.setPoint(&tooth)
		for j := range 1 << i {
			w.sum = point{w.x[j], w.y[j], w.z[j], w.scratch[j]}
			addCachedPoint(&w.sum, &w.addend)
			storeEntry(1<<i+j, &w.sum)
		}
	}

	w.divideByZ(combEntryCount*laneCount, &w.x, &w.y)
	for j := range combEntryCount {
		w.sum.x, w.sum.y, w.sum.z = w.x[j], w.y[j], oneElement
		multiplyElements(&w.sum.t, &w.sum.x, &w.sum.y)
		w.addend.setPoint(&w.sum)
		for lane := range keys {
			entry := &tables[lane].entries[j]
			entry.yPlusX, entry.yMinusX, entry.t2d = w.addend.yPlusX.getLane(lane), w.addend.yMinusX.getLane(lane), w.addend.t2d.getLane(lane)
		}
	}
	return tables
}

// multiplyCombTables sets each lane of w.sum to -scalars[lane] times the key of tables[lane].
func (w *workspace) multiplyCombTables(tables []*combTable, scalars *[laneCount]scalar) {
	w.sum = identityPoint
	for bit := combSpacing - 1; bit >= 0; bit-- {
		for lane, table := range tables {
			k := &scalars[lane]
			entry := &table.entries[k[0]>>bit&1|k[1]>>bit&1<<1|k[2]>>bit&1<<2|k[3]>>bit&1<<3]
			w.addend.yPlusX.setLane(lane, &entry.yPlusX)
			w.addend.yMinusX.setLane(lane, &entry.yMinusX)
			w.addend.t2d.setLane(lane, &entry.t2d)
		}
		doublePoint(&w.sum, 1)
		addAffinePoint(&w.sum, &w.addend.affinePoint)
	}
}
