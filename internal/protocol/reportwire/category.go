package reportwire

import (
	"fmt"
	"slices"
	"strings"
)

// Category is the reporter's classification of a message. A higher value is more urgent.
type Category uint8

// The categories. The values are part of the wire format.
const (
	CategoryOther      Category = 1
	CategorySpam       Category = 2
	CategoryHarassment Category = 3
	CategoryThreat     Category = 4
)

var categoryNames = []string{"other", "spam", "harassment", "threat"}

// IsValid reports whether c is one of the categories.
func (c Category) IsValid() bool { return c >= CategoryOther && c <= CategoryThreat }

// String returns the category's name.
func (c Category) String() string {
	if !c.IsValid() {
		return fmt.Sprintf("Category(%d)", uint8(c))
	}
	return categoryNames[c-CategoryOther]
}

// ParseCategory is the inverse of Category.String. It ignores letter case and surrounding spaces.
func ParseCategory(name string) (Category, error) {
	index := slices.Index(categoryNames, strings.ToLower(strings.TrimSpace(name)))
	if index < 0 {
		return 0, fmt.Errorf("unknown category %q: expected one of %s", name, strings.Join(categoryNames, ", "))
	}
	return CategoryOther + Category(index), nil
}

// Resolution is how a moderator closed a case.
type Resolution uint8

// The resolutions. The values are part of the wire format.
const (
	ResolutionNone      Resolution = 0
	ResolutionDismissed Resolution = 1
	ResolutionWarned    Resolution = 2
	ResolutionSuspended Resolution = 3
)

// String returns the resolution's name.
func (r Resolution) String() string {
	if r > ResolutionSuspended {
		return fmt.Sprintf("Resolution(%d)", uint8(r))
	}
	return [...]string{"none", "dismissed", "warned", "suspended"}[r]
}
