package observable

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/readiness"
)

func newCondition(kind readiness.Kind, subject, message, remedy string) readiness.Condition {
	return readiness.Condition{Kind: kind, Name: readiness.FormatName(kind, subject), Message: message, Remedy: remedy}
}

// ListPrimaryConditions returns what changes for the application in a cutover from primary to any site.
func ListPrimaryConditions(primary Profile) (conditions []readiness.Condition) {
	if encoding := primary.UncheckedEncoding; encoding != "" {
		conditions = append(conditions, newCondition(readiness.KindEncoding, encoding,
			"an earlier release copied rows in encoding "+encoding+", some of whose characters share a Unicode code "+
				"point, so such a character can have other bytes on the next primary although the copies match",
			"run lagproof scrub --site on the primary, and correct the rows that it names"))
	}
	for _, column := range primary.TransactionIDColumns {
		conditions = append(conditions, newCondition(readiness.KindTransactionID, column,
			"column "+column+" stores transaction IDs, and the next primary has its own counter, "+
				"so later IDs can be lower and old ones mean other transactions",
			"make its readers independent of the server's counter"))
	}
	for _, column := range primary.XMLColumns {
		conditions = append(conditions, newCondition(readiness.KindXML, column,
			"column "+column+" stores xml, which PostgreSQL sends without a default XML declaration and a leading "+
				"newline, so a cast to text can differ on the next primary",
			"change it to text if a reader needs the exact bytes"))
	}
	for _, slot := range primary.ConsumerSlots {
		if slot.Problem != "" {
			conditions = append(conditions, newCondition(readiness.KindSlot, slot.Name,
				"logical replication slot "+slot.Name+" cannot move to the next primary, because "+slot.Problem, "drop it or wait"))
		}
	}
	return conditions
}

// Compare returns what would change for the application if replica became the primary.
func Compare(primary, replica Profile) []readiness.Condition {
	conditions := slices.Concat(compareSettings(primary.Settings, replica.Settings),
		compareCollations(primary, replica), compareViews(primary.Views, replica.Views), compareProtections(primary, replica))
	for _, slot := range primary.ConsumerSlots {
		if slices.Contains(replica.TakenSlotNames, slot.Name) {
			conditions = append(conditions, newCondition(readiness.KindSlot, slot.Name,
				"logical replication slot "+slot.Name+" cannot move to this copy, whose server has a slot of that name",
				"drop that slot once its consumer has read it to the end"))
		}
	}
	for index := range conditions {
		conditions[index].IsTargetOnly = true
	}
	return conditions
}

// PredictConditions is Compare for a target that has not received the schema, and with it the settings of the database.
func PredictConditions(primary, target Profile) []readiness.Condition {
	target.Settings = maps.Clone(target.Settings)
	for name, setting := range primary.Settings {
		if setting.IsOfDatabase && target.Settings != nil {
			target.Settings[name] = setting
		}
	}
	return Compare(primary, target)
}

func compareSettings(primary, replica map[string]Setting) (conditions []readiness.Condition) {
	names := slices.Concat(slices.Collect(maps.Keys(primary)), slices.Collect(maps.Keys(replica)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		expected, isOnPrimary := primary[name]
		actual, isOnReplica := replica[name]
		var message string
		remedy := "give both servers the same value"
		switch {
		case name == unlistedSettingsName && !isOnPrimary:
			// Each custom setting of the primary is then a difference by itself.
			continue
		case name == unlistedSettingsName:
			message = "stands for the primary's settings with a dot in their name, which lagproof's role cannot list"
			remedy = "compare the configuration files, or let that role read pg_file_settings there"
		case expected.IsMasked || actual.IsMasked:
			message, remedy = "cannot be compared, because lagproof's role overrides it", "reset it for that role"
		case !isOnReplica && !expected.IsDefault:
			message = "is set on the primary and not on this copy"
		case !isOnPrimary && !actual.IsDefault:
			message = "is set on this copy and not on the primary"
		case !isOnPrimary || !isOnReplica || isEquivalent(name, expected.Value, actual.Value):
			continue
		case expected.IsCustom || actual.IsCustom:
			message = "has another value on this copy than on the primary"
		default:
			message = fmt.Sprintf("is %q on this copy and %q on the primary", actual.Value, expected.Value)
		}
		if expected.IsCustom || actual.IsCustom {
			// The value of a custom setting can be a secret.
			expected.Value, actual.Value = strconv.FormatBool(isOnPrimary), strconv.FormatBool(isOnReplica)
		}
		conditions = append(conditions, newCondition(readiness.KindSetting, name, "setting "+name+" "+message, remedy).
			WithValues(expected.Value, actual.Value))
	}
	return conditions
}

var utcNames = []string{"uct", "universal", "utc", "zulu"}

// isEquivalent reports whether every statement that works with the value expected gives the same result with actual.
func isEquivalent(name, expected, actual string) bool {
	isUTC := func(zone string) bool {
		return slices.Contains(utcNames, strings.TrimPrefix(strings.ToLower(zone), "etc/"))
	}
	switch {
	case name == "TimeZone" && isUTC(expected):
		return isUTC(actual)
	case strings.HasPrefix(name, "lc_"):
		return normalizeLocale(expected) == normalizeLocale(actual)
	case slices.Contains(limitNames, name):
		return parseLimit(actual) >= parseLimit(expected)
	default:
		return expected == actual
	}
}

func parseLimit(value string) int {
	if value == "on" {
		return 1
	}
	limit, _ := strconv.Atoi(value)
	return limit
}

// normalizeLocale gives en_US.UTF-8 and en_US.utf8 one spelling, and likewise C and POSIX.
func normalizeLocale(locale string) string {
	language, codeset, hasCodeset := strings.Cut(locale, ".")
	switch {
	case locale == "POSIX":
		return "C"
	case hasCodeset:
		return language + "." + strings.ReplaceAll(strings.ToLower(codeset), "-", "")
	default:
		return locale
	}
}

func (l Locale) String() string {
	return strings.TrimSpace(fmt.Sprintf("%s LC_COLLATE=%s LC_CTYPE=%s %s %s",
		l.Provider, normalizeLocale(l.Collate), normalizeLocale(l.CType), l.Name, l.Rules))
}

func compareCollations(primary, replica Profile) (conditions []readiness.Condition) {
	if expected, actual := primary.Locale.String(), replica.Locale.String(); expected != actual {
		conditions = append(conditions, newCondition(readiness.KindCollation, "locale",
			fmt.Sprintf(
				"the database locale is %q on this copy and %q on the primary, "+
					"so text can sort and change case differently",
				actual, expected,
			),
			"create the database with the primary's locale").WithValues(expected, actual))
	}
	for _, name := range slices.Sorted(maps.Keys(primary.Providers)) {
		expected, actual := primary.Providers[name], replica.Providers[name]
		if expected.IsUsed && expected.Version != actual.Version {
			conditions = append(conditions, newCondition(readiness.KindCollation, name,
				fmt.Sprintf(
					"collation provider %s has version %s on this copy and %s on the primary, "+
						"so text can sort differently",
					name, actual.Version, expected.Version,
				),
				"give both servers the same version of the library").WithValues(expected.Version, actual.Version))
		}
	}
	return conditions
}

func compareViews(primary, replica map[string]View) (conditions []readiness.Condition) {
	for _, name := range slices.Sorted(maps.Keys(primary)) {
		expected, actual := primary[name], replica[name]
		var message string
		remedy := "refresh it on the primary"
		switch problem := cmp.Or(expected.Problem, actual.Problem); {
		case problem != "":
			message, remedy = "is computed on each copy and cannot be compared, because "+problem, ""
		case expected.Digest == "" || actual.Digest == "":
			message = "is computed on each copy, and its rows are not known to equal the primary's"
		case expected.Digest != actual.Digest:
			message = "has other rows on this copy than on the primary, because each copy computes its own"
		default:
			continue
		}
		conditions = append(conditions, newCondition(readiness.KindMaterializedView, name,
			"materialized view "+name+" "+message, remedy))
	}
	return conditions
}
