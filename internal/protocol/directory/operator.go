package directory

import (
	"fmt"
	"strings"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Operator is a party with its own identity key. A hop's value is its position in the chain.
type Operator = hushpb.Operator

// The operators with a role beyond mixing.
const (
	Entry      = hushpb.Operator_OPERATOR_HOP1
	Exit       = hushpb.Operator_OPERATOR_HOP5
	Mailbox    = hushpb.Operator_OPERATOR_MAILBOX
	Moderation = hushpb.Operator_OPERATOR_MODERATION
)

// Operators lists all operators in order, and Hops the first five.
var (
	Operators = []Operator{Entry, Entry + 1, Entry + 2, Entry + 3, Exit, Mailbox, Moderation}
	Hops      = Operators[:Exit:Exit]
)

// FormatOperator returns "hop1" to "hop5", "mailbox" or "moderation".
func FormatOperator(operator Operator) string {
	return strings.ToLower(strings.TrimPrefix(operator.String(), "OPERATOR_"))
}

// ParseOperator is the inverse of FormatOperator. It ignores letter case and surrounding spaces.
func ParseOperator(name string) (Operator, error) {
	value := hushpb.Operator_value["OPERATOR_"+strings.ToUpper(strings.TrimSpace(name))]
	if value == 0 {
		return 0, fmt.Errorf("unknown operator %q: expected hop1 to hop5, mailbox or moderation", name)
	}
	return Operator(value), nil
}

// ParseNodeOperator returns the operator of a node, whose name has the form OPERATOR-SUFFIX.
func ParseNodeOperator(nodeName string) (Operator, error) {
	prefix, _, _ := strings.Cut(nodeName, "-")
	return ParseOperator(prefix)
}
