package curvebatch

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
)

// This file multiplies public keys by public scalars, with the comb method of Lim and Lee. It is not constant-time.

const (
	maxBlockCount    = len(scalar{})
	maxToothCount    = 8
	maxAdditionCount = 64
)

// A combShape divides a scalar into blockCount blocks of toothCount teeth, each of spacing bits.
// A multiplication takes spacing doublings, and spacing * blockCount additions.
type combShape struct{ blockCount, toothCount, spacing int }

var (
	smallComb = combShape{blockCount: 1, toothCount: 4, spacing: 64}                        // 2 KB
	largeComb = combShape{blockCount: maxBlockCount, toothCount: maxToothCount, spacing: 8} // 128 KB
)

// A combEntry is one lane of an affinePoint, padded to two cache lines.
type combEntry struct {
	yPlusX, yMinusX, t2d laneValue
	_                    uint64
}

// A combTable is an Ed25519 public key A, prepared for multiplication. It is immutable.
type combTable struct {
	// entries[block<<toothCount | j] is the sum of -2^(spacing * (block*toothCount + i)) * A over the bits i of j.
	entries []combEntry
	// If isOnCurve is false, entries holds arbitrary field elements.
	isOnCurve bool
}

// computeEntryIndex returns the index of the entry for one bit of each tooth in a block of k.
func (s combShape) computeEntryIndex(k *scalar, block int, bit uint) uint64 {
	bit %= 64 // It already is. The compiler then omits the shifts' range checks.
	if s.blockCount == 1 {
		return k[0]>>bit&1 | k[1]>>bit&1<<1 | k[2]>>bit&1<<2 | k[3]>>bit&1<<3
	}
	// The multiplication collects the low bits of the eight bytes in the top byte.
	return uint64(block)<<maxToothCount | (k[block]>>bit&0x0101010101010101)*0x0102040810204080>>56
}

// A combCache maps public keys to their tables. When it is full, a new key evicts
// an arbitrary one: members recur in a cycle, for which LRU would never hit.
type combCache struct {
	shape    combShape
	capacity int
	// fallback, if set, serves all but one in missesPerBuild misses.
	fallback  *combCache
	missCount atomic.Uint64

	mutex  sync.RWMutex
	tables map[[32]byte]combTable
}

// missesPerBuild amortizes the building of largeComb tables, which costs as much as about 50 calls of
// verifyVector. A forged report selects its keys, from a set that can exceed the cache's capacity.
const missesPerBuild = 256

func newCombCache(shape combShape, capacity int, fallback *combCache) *combCache {
	return &combCache{shape: shape, capacity: capacity, fallback: fallback, tables: map[[32]byte]combTable{}}
}

var (
	emptyCache       = newCombCache(smallComb, 0, nil)
	keyCache         = newCombCache(smallComb, 1<<16, nil)
	frequentKeyCache = newCombCache(largeComb, 512, keyCache)
)

// loadTables sets tables[i] to the table of keys[i], and returns the indexes that have none.
func (c *combCache) loadTables(tables []combTable, keys [][32]byte) (missingIndexes []int) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for i := range keys {
		if tables[i] = c.tables[keys[i]]; tables[i].entries == nil {
			missingIndexes = append(missingIndexes, i)
		}
	}
	return missingIndexes
}

func (c *combCache) storeTable(key [32]byte, table combTable) {
	if c.capacity == 0 {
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

// getCombTables sets tables[i] to the table of keys[i], for up to laneCount keys, and returns their common shape.
// It builds and caches the missing ones.
func (w *workspace) getCombTables(cache *combCache, tables []combTable, keys [][32]byte) combShape {
	missingIndexes := cache.loadTables(tables, keys)
	if missingIndexes == nil {
		return cache.shape
	}
	if cache.fallback != nil && cache.missCount.Add(1)%missesPerBuild != 0 {
		return w.getCombTables(cache.fallback, tables, keys)
	}
	var missingKeys [laneCount][32]byte
	for lane, i := range missingIndexes {
		missingKeys[lane] = keys[i]
	}
	newTables := w.buildCombTables(cache.shape, missingKeys[:len(missingIndexes)])
	for lane, i := range missingIndexes {
		tables[i] = newTables[lane]
		cache.storeTable(keys[i], tables[i])
	}
	return cache.shape
}

// getGeneratorTables returns, for every lane, the largeComb table whose entries are multiples of the generator.
var getGeneratorTables = sync.OnceValue(func() *[laneCount]combTable {
	negated := new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint())
	tables := new(workspace).buildCombTables(largeComb, [][32]byte{[32]byte(negated.Bytes())})
	for lane := range tables {
		tables[lane] = tables[0]
	}
	return &tables
})

// buildCombTables returns the tables of up to laneCount keys.
func (w *workspace) buildCombTables(shape combShape, keys [][32]byte) (tables [laneCount]combTable) {
	var tooth point
	validLanes := tooth.decodeNegated(keys)
	for lane := range keys {
		tables[lane] = combTable{make([]combEntry, 0, shape.blockCount<<shape.toothCount), validLanes>>lane&1 == 1}
	}
	for block := range shape.blockCount {
		var teeth [maxToothCount]cachedPoint
		for i := range shape.toothCount {
			if block > 0 || i > 0 {
				doublePoint(&tooth, shape.spacing)
			}
			teeth[i].setPoint(&tooth)
		}
		// sums[n] is the newest entry of n teeth. Entry j is that of one tooth fewer, plus its lowest tooth.
		sums := [maxToothCount + 1]point{identityPoint}
		for j := range uint(1) << shape.toothCount {
			n := bits.OnesCount(j)
			if n > 0 {
				sums[n] = sums[n-1]
				addCachedPoint(&sums[n], &teeth[bits.TrailingZeros(j)])
			}
			i := j % vectorsPerChunk
			if w.x[i], w.y[i], w.z[i] = sums[n].x, sums[n].y, sums[n].z; i == vectorsPerChunk-1 {
				w.appendCombEntries(tables[:len(keys)])
			}
		}
	}
	return tables
}

// appendCombEntries appends each lane of the points in w.x, w.y and w.z to that lane's table.
func (w *workspace) appendCombEntries(tables []combTable) {
	w.divideByZ(chunkSize, &w.x, &w.y)
	for i := range vectorsPerChunk {
		w.sum.x, w.sum.y, w.sum.z = w.x[i], w.y[i], oneElement
		multiplyElements(&w.sum.t, &w.sum.x, &w.sum.y)
		w.addend.setPoint(&w.sum)
		for lane := range tables {
			entry := combEntry{yPlusX: w.addend.yPlusX.getLane(lane), yMinusX: w.addend.yMinusX.getLane(lane), t2d: w.addend.t2d.getLane(lane)}
			tables[lane].entries = append(tables[lane].entries, entry)
		}
	}
}

// A combProduct is each lane's scalar times the point of that lane's table.
type combProduct struct {
	shape  combShape
	tables []combTable
	// indexes[bit*blockCount + block] selects each lane's entry.
	indexes [maxAdditionCount][laneCount]uint16
}

// setScalars also prefetches the selected entries, which are seldom in the processor's cache.
func (p *combProduct) setScalars(scalars *[laneCount]scalar) {
	shape := p.shape
	for lane, table := range p.tables {
		for bit := range shape.spacing {
			for block := range shape.blockCount {
				index := shape.computeEntryIndex(&scalars[lane], block, uint(bit))
				p.indexes[bit*shape.blockCount+block][lane] = uint16(index)
				prefetchEntry(&table.entries[index])
			}
		}
	}
}

// selectAddends sets one of addends for each block that has bit, and returns their number.
func (p *combProduct) selectAddends(addends []affinePoint, bit int) int {
	if bit >= p.shape.spacing {
		return 0
	}
	for block := range p.shape.blockCount {
		addend := &addends[block]
		for lane, index := range p.indexes[bit*p.shape.blockCount+block][:len(p.tables)] {
			entry := &p.tables[lane].entries[index]
			addend.yPlusX.setLane(lane, &entry.yPlusX)
			addend.yMinusX.setLane(lane, &entry.yMinusX)
			addend.t2d.setLane(lane, &entry.t2d)
		}
	}
	return p.shape.blockCount
}

// sumProducts sets w.sum = a + b. They share their doublings.
func (w *workspace) sumProducts(a, b *combProduct) {
	w.sum = identityPoint
	for bit := max(a.shape.spacing, b.shape.spacing) - 1; bit >= 0; bit-- {
		addendCount := a.selectAddends(w.combAddends[:], bit)
		addendCount += b.selectAddends(w.combAddends[addendCount:], bit)
		doublePoint(&w.sum, 1)
		for i := range addendCount {
			addAffinePoint(&w.sum, &w.combAddends[i])
		}
	}
}
