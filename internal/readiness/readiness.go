// Package readiness defines the conditions that block a cutover. Services report them in their
// statuses; status, cutover --dry-run and the cutover driver evaluate the same list.
package readiness

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
)

// Kind classifies a Condition for programs. It is also the prefix of the Condition's name.
type Kind string

// Kinds. A package may declare others.
const (
	KindCluster          Kind = "cluster"
	KindCopy             Kind = "copy"
	KindFence            Kind = "fence"
	KindTransaction      Kind = "transaction"
	KindDurability       Kind = "durability"
	KindDisk             Kind = "disk"
	KindGateway          Kind = "gateway"
	KindSchema           Kind = "schema"
	KindRole             Kind = "role"
	KindScrub            Kind = "scrub"
	KindIndex            Kind = "index"
	KindStandby          Kind = "standby"
	KindMismatch         Kind = "mismatch"
	KindQuarantine       Kind = "quarantine"
	KindSetting          Kind = "setting"
	KindCollation        Kind = "collation"
	KindEncoding         Kind = "encoding"
	KindLargeObject      Kind = "large_object"
	KindTransactionID    Kind = "xid8"
	KindXML              Kind = "xml"
	KindSlot             Kind = "slot"
	KindMaterializedView Kind = "materialized_view"
)

// Condition is one reason why a cutover may not proceed.
type Condition struct {
	Kind Kind `json:"kind"`
	// Shard and Site identify the copy. If they are empty in a service's status, they are those of its node.
	Shard string `json:"shard,omitempty"`
	Site  string `json:"site,omitempty"`
	// IsTargetOnly restricts the condition to a cutover to Site.
	IsTargetOnly bool   `json:"is_target_only,omitempty"`
	Message      string `json:"message"`
	Remedy       string `json:"remedy,omitempty"`
	// IsInitialCopy is true if the condition is that the copy has not finished its initial copy.
	IsInitialCopy bool `json:"is_initial_copy,omitempty"`
	// Name is set, by FormatName, only if the operator may accept the condition. An acceptance covers every
	// condition of that name, in any shard and site, until it is revoked.
	Name string `json:"name,omitempty"`
	// ValueDigests is set by WithValues, and restricts an acceptance to the values that the condition had then.
	ValueDigests string `json:"value_digests,omitempty"`
}

// WithValues returns c with the digests of the two copies' values, which must not be secret.
func (c Condition) WithValues(primaryValue, localValue string) Condition {
	c.ValueDigests = fmt.Sprintf("%.8x %.8x", sha256.Sum256([]byte(primaryValue)), sha256.Sum256([]byte(localValue)))
	return c
}

// Source is a service's status that has conditions.
type Source interface {
	ListConditions() []Condition
}

// FormatName returns the stable name of a condition about subject, such as setting:TimeZone.
func FormatName(kind Kind, subject string) string {
	return string(kind) + ":" + subject
}

// NewConditions returns a copy of template for each message that is not empty.
func NewConditions(template Condition, messages ...string) (conditions []Condition) {
	for _, template.Message = range messages {
		if template.Message != "" {
			conditions = append(conditions, template)
		}
	}
	return conditions
}

// AppliesTo reports whether the condition concerns a cutover to targetSite.
func (c Condition) AppliesTo(targetSite string) bool {
	return !c.IsTargetOnly || c.Site == targetSite
}

// Describe returns the message and DescribeRemedy, without the copy.
func (c Condition) Describe() string {
	if remedy := c.DescribeRemedy(); remedy != "" {
		return c.Message + "; " + remedy
	}
	return c.Message
}

// DescribeRemedy returns the remedy and the command that accepts the condition, as far as they exist.
func (c Condition) DescribeRemedy() string {
	switch {
	case c.Name == "":
		return c.Remedy
	case c.Remedy == "":
		return "run lagproof accept " + quoteForShell(c.Name)
	default:
		return c.Remedy + ", or run lagproof accept " + quoteForShell(c.Name)
	}
}

var unquotedWordPattern = regexp.MustCompile(`^[A-Za-z0-9_:./@+=,-]+$`)

func quoteForShell(word string) string {
	if unquotedWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
