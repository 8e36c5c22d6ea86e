package sqlscan

import (
	"slices"
	"strconv"
)

// setConfigScanner follows the calls of set_config in one pass over a statement, however they are nested.
type setConfigScanner struct {
	// calls holds the open calls, outermost first.
	calls []setConfigCall
	depth int
	// previous is the latest token other than a parenthesis.
	previous        token
	hasComputedName bool
}

type setConfigCall struct {
	// depth is the number of open parentheses outside the call.
	depth int
	// name is the string or parameter of the first argument.
	name                      token
	isNameComputed, isInValue bool
}

// beginCall precedes the opening parenthesis of a call.
func (c *setConfigScanner) beginCall() { c.calls = append(c.calls, setConfigCall{depth: c.depth}) }

func (c *setConfigScanner) handleToken(summary *Summary, current token) {
	if len(c.calls) == 0 {
		return
	}
	call := &c.calls[len(c.calls)-1]
	switch {
	case current.isSymbol('('):
		c.depth++
	case current.isSymbol(')'):
		if c.depth--; c.depth == call.depth {
			c.finishCall(summary, *call)
			c.calls = c.calls[:len(c.calls)-1]
		}
	case current.isSymbol(':'), current.isKeyword("cast", "as", "text", "varchar", "unknown", "bool", "boolean"):
		// Drivers add casts to the values that they put into the text.
	default:
		call.addToken(current, c.depth)
		c.previous = current
	}
}

func (c *setConfigCall) addToken(current token, depth int) {
	switch {
	case c.isInValue:
	case current.isSymbol(',') && depth == c.depth+1:
		c.isInValue = true
	case c.name.kind == tokenEnd && (current.kind == tokenString || current.kind == tokenParameter):
		c.name = current
	default:
		c.isNameComputed = true
	}
}

// finishCall treats a call as local only if its last argument is the constant true.
func (c *setConfigScanner) finishCall(summary *Summary, call setConfigCall) {
	isLocal, name := c.previous.isKeyword("true"), ""
	if c.previous.kind == tokenString {
		isLocal = slices.Contains([]string{"true", "t"}, c.previous.getName())
	}
	if call.name.kind == tokenString && !call.isNameComputed {
		name = NormalizeSettingName(call.name.text)
	}
	// The result of this call is no constant for an outer one.
	c.previous = token{}
	if isLocal {
		summary.recordLocalAssignment(name)
		return
	}
	summary.recordAssignment(name, AssignsEpoch)
	if call.name.kind == tokenParameter && !call.isNameComputed {
		number, _ := strconv.Atoi(string(call.name.text))
		summary.NameParameters = append(summary.NameParameters, number)
	} else if name == "" {
		c.hasComputedName = true
	}
}
