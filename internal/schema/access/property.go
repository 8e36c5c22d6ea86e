package access

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// propertyKind orders the statements that change properties.
type propertyKind int

const (
	kindRole propertyKind = iota
	kindAttribute
	kindPassword
	kindMembership
	kindParameterPrivilege
	kindRoleSetting
	kindDatabaseOwner
	kindDatabaseGrant
	kindDatabaseSetting
	kindConnectionLimit
	kindGlobalSetting
	kindServerGrant
)

const (
	// valuePresent is the value of a property that either exists or does not.
	valuePresent = "present"
	// valueUnknown is the value of a password that cannot be read. It equals no value.
	valueUnknown = "unknown"

	// grantOptionsVersion is the first server version whose role grants have INHERIT and SET options.
	grantOptionsVersion = 160000
)

// property is the smallest part of an access that can differ between two copies.
type property struct {
	kind propertyKind
	// name identifies the property on every copy, and is the name under which a difference is accepted.
	name        string
	description string
	// role is the role that has the property, if any. subject is a membership's group or a setting's name.
	role, subject string
	// value is empty for an absent property.
	value string
	// setSQL gives a copy the value, and is empty if no statement can. resetSQL removes the property.
	setSQL, resetSQL string
	// isHarmless is true if a difference changes no result of this database's application.
	isHarmless bool
	// hasOptions is serverGrant.HasOptions.
	hasOptions bool
}

// isSecret reports whether the value and setSQL must stay out of messages.
func (p property) isSecret() bool {
	return slices.Contains(
		[]propertyKind{kindPassword, kindRoleSetting, kindDatabaseSetting, kindGlobalSetting}, p.kind,
	)
}

// propertySet is keyed by property.name.
type propertySet map[string]property

// propertyDigests is the stored form of a propertySet. It holds no secret.
type propertyDigests map[string]string

func (s propertySet) add(properties ...property) {
	for _, added := range properties {
		s[added.name] = added
	}
}

func (s propertySet) computeDigests() propertyDigests {
	digests := propertyDigests{}
	for name, entry := range s {
		digests[name] = computeDigest(entry.value)
	}
	return digests
}

var plainNamePattern = regexp.MustCompile(`^[\w.@-]+$`)

// joinName quotes each part that could be confused with a separator.
func joinName(parts ...string) string {
	for index, part := range parts {
		if !plainNamePattern.MatchString(part) {
			parts[index] = postgres.QuoteIdentifier(part)
		}
	}
	return strings.Join(parts, ":")
}

// listProperties returns the properties of a, with statements for the copy that local describes.
func (a State) listProperties(local State) propertySet {
	properties := propertySet{}
	for _, entry := range a.indexRoles() {
		properties.add(entry.listAttributes()...)
		properties.add(entry.newPassword(a.HasPasswords))
		properties.add(entry.listParameterPrivileges()...)
		for _, granted := range entry.Memberships {
			properties.add(entry.newMembership(granted, local.ServerVersion))
		}
	}
	database := "DATABASE " + postgres.QuoteIdentifier(local.Database)
	for _, entry := range slices.Concat(a.Settings, a.GlobalSettings) {
		properties.add(entry.newProperty(database))
	}
	for _, grant := range a.DatabaseGrants {
		properties.add(grant.newProperty(database))
	}
	for _, grant := range a.ServerGrants {
		properties.add(grant.newProperty())
	}
	properties.add(property{
		kind: kindDatabaseOwner, name: "database:owner", description: "the owner of the database",
		value:  a.DatabaseOwner,
		setSQL: "ALTER " + database + " OWNER TO " + postgres.QuoteIdentifier(a.DatabaseOwner),
	})
	if a.ConnectionLimit != nil {
		value, statement := strconv.Itoa(*a.ConnectionLimit), "ALTER "+database+" CONNECTION LIMIT "
		properties.add(property{
			kind: kindConnectionLimit, name: "database:connection_limit",
			description: "the connection limit of the database",
			value:       value, setSQL: statement + value, resetSQL: statement + "-1",
		})
	}
	return properties
}

func formatRoleName(roleName string, parts ...string) string {
	return joinName(append([]string{"role", roleName}, parts...)...)
}

func (r role) newAttribute(keyword, value, setClause, resetClause string) property {
	statement := "ALTER ROLE " + postgres.QuoteIdentifier(r.Name) + " "
	return property{
		kind: kindAttribute, name: formatRoleName(r.Name, strings.ReplaceAll(strings.ToLower(keyword), " ", "_")),
		role:        r.Name,
		description: keyword + " of role " + postgres.QuoteIdentifier(r.Name),
		value:       value, setSQL: statement + setClause, resetSQL: statement + resetClause,
	}
}

var loginLimitsPattern = regexp.MustCompile(`(?: CONNECTION LIMIT (?:-1|(\d+)))(?: VALID UNTIL (.*))?$`)

// listAttributes returns the role's existence, and each attribute in which it differs from a new role.
func (r role) listAttributes() []property {
	quotedName := postgres.QuoteIdentifier(r.Name)
	properties := []property{{
		kind: kindRole, name: formatRoleName(r.Name), description: "role " + quotedName, role: r.Name,
		value: valuePresent, resetSQL: "DROP ROLE " + quotedName,
	}}
	for _, option := range []string{"LOGIN", "CREATEROLE", "CREATEDB", "SUPERUSER", "REPLICATION", "BYPASSRLS"} {
		if r.hasOption(option) {
			properties = append(properties, r.newAttribute(option, valuePresent, option, "NO"+option))
		}
	}
	if r.hasOption("NOINHERIT") {
		properties = append(properties, r.newAttribute("NOINHERIT", valuePresent, "NOINHERIT", "INHERIT"))
	}
	limits := loginLimitsPattern.FindStringSubmatch(r.LoginOptions)
	if limits != nil && limits[1] != "" {
		properties = append(properties, r.newAttribute("CONNECTION LIMIT", limits[1], "CONNECTION LIMIT "+limits[1],
			"CONNECTION LIMIT -1"))
	}
	if limits != nil && limits[2] != "" {
		properties = append(properties, r.newAttribute("VALID UNTIL", limits[2], "VALID UNTIL "+limits[2],
			"VALID UNTIL 'infinity'"))
	}
	return properties
}

func (r role) newPassword(isReadable bool) property {
	// An empty string clears the password.
	value := cmp.Or(r.PasswordDigest, computeDigest(r.Password))
	password := r.newAttribute("PASSWORD", value, "PASSWORD "+postgres.QuoteLiteral(r.Password), "PASSWORD NULL")
	password.kind = kindPassword
	if !isReadable {
		password.value = valueUnknown
	}
	if !isReadable || r.PasswordDigest != "" {
		password.setSQL = ""
	}
	return password
}

func (r role) listParameterPrivileges() (properties []property) {
	grantee := postgres.QuoteIdentifier(r.Name)
	for _, clause := range r.ParameterPrivileges {
		privilege, parameter, _ := strings.Cut(clause, " ON PARAMETER ")
		properties = append(properties, property{
			kind: kindParameterPrivilege, role: r.Name, description: "privilege " + clause + " of role " + grantee,
			name: formatRoleName(r.Name, strings.ReplaceAll(strings.ToLower(privilege), " ", "_"),
				strings.Trim(parameter, `"`)),
			value: valuePresent, setSQL: "GRANT " + clause + " TO " + grantee,
			resetSQL: "REVOKE " + clause + " FROM " + grantee,
		})
	}
	return properties
}

func (r role) newMembership(granted membership, localVersion int) property {
	group, member := postgres.QuoteIdentifier(granted.Group), postgres.QuoteIdentifier(r.Name)
	implicitOptions := fmt.Sprintf("INHERIT %t, SET true", !r.hasOption("NOINHERIT"))
	options := cmp.Or(granted.Options, implicitOptions)
	result := property{
		kind: kindMembership, name: formatRoleName(r.Name, "member_of", granted.Group), role: r.Name,
		subject:     granted.Group,
		description: "the membership of role " + member + " in " + group, isHarmless: !granted.AffectsDatabase,
		value: fmt.Sprintf("ADMIN %t, %s", granted.IsAdmin, options), resetSQL: "REVOKE " + group + " FROM " + member,
	}
	switch statement := "GRANT " + group + " TO " + member; {
	case localVersion >= grantOptionsVersion:
		result.setSQL = statement + " WITH " + result.value
	case options != implicitOptions:
		// A plain GRANT would give the member more or fewer privileges than it has on the primary.
	case granted.IsAdmin:
		result.setSQL = statement + " WITH ADMIN OPTION"
	default:
		result.setSQL = statement + "; REVOKE ADMIN OPTION FOR " + group + " FROM " + member
	}
	return result
}

func (g databaseGrant) newProperty(database string) property {
	clause := g.Privilege + " ON " + database
	grant := "GRANT " + clause + " TO " + g.Grantee
	var roleName string
	if g.Grantee != "PUBLIC" {
		roleName = strings.ReplaceAll(g.Grantee[1:len(g.Grantee)-1], `""`, `"`)
	}
	result := property{
		kind: kindDatabaseGrant, name: joinName("database", strings.ToLower(g.Privilege), cmp.Or(roleName, "public")),
		role:        roleName,
		description: "privilege " + g.Privilege + " of " + g.Grantee + " on the database",
		value:       valuePresent, setSQL: grant, resetSQL: "REVOKE " + clause + " FROM " + g.Grantee,
	}
	switch {
	case roleName == "":
		result.resetSQL = "GRANT " + clause + " TO CURRENT_USER; " + result.resetSQL
	case g.IsGrantable:
		result.value, result.setSQL = "grantable", grant+" WITH GRANT OPTION"
	default:
		result.setSQL += "; REVOKE GRANT OPTION FOR " + clause + " FROM " + g.Grantee
	}
	return result
}

func (g serverGrant) newProperty() property {
	clause, relation := postgres.QuoteIdentifier(g.Subject), "member_of"
	if g.Privilege != "" {
		clause, relation = g.Privilege+" ON PARAMETER "+clause, strings.ReplaceAll(strings.ToLower(g.Privilege), " ", "_")
	}
	grantee := postgres.QuoteIdentifier(g.Grantee)
	return property{
		kind: kindServerGrant, name: formatRoleName(g.Grantee, relation, g.Subject),
		description: "the grant of " + clause + " to " + grantee, value: valuePresent, hasOptions: g.HasOptions,
		setSQL: "GRANT " + clause + " TO " + grantee, resetSQL: "REVOKE " + clause + " FROM " + grantee,
	}
}

func (s setting) newProperty(database string) property {
	kind, target, name :=
		kindRoleSetting, "ROLE "+postgres.QuoteIdentifier(s.Role), formatRoleName(s.Role, "setting", s.Name)
	switch {
	case s.Role == "" && s.IsInDatabase:
		kind, target, name = kindDatabaseSetting, database, joinName("database", "setting", s.Name)
	case s.Role == "":
		kind, target, name = kindGlobalSetting, "ROLE ALL", joinName("database", "all_roles_setting", s.Name)
	case s.IsInDatabase:
		kind, target, name = kindDatabaseSetting, target+" IN "+database, formatRoleName(s.Role,
			"database_setting", s.Name)
	}
	statement, quotedName := "ALTER "+target, postgres.QuoteIdentifier(s.Name)
	return property{
		kind: kind, name: name, role: s.Role, subject: s.Name, description: statement + " SET " + s.Name,
		isHarmless: s.IsHarmless,
		value:      "=" + s.Value, setSQL: statement + " SET " + quotedName + " = " + s.quoteValue(),
		resetSQL: statement + " RESET " + quotedName,
	}
}

// listSettingNames are the settings whose stored value is a list of quoted identifiers.
var listSettingNames = []string{
	"search_path", "temp_tablespaces", "local_preload_libraries", "session_preload_libraries",
}

func (s setting) quoteValue() string {
	reader := csv.NewReader(strings.NewReader(s.Value))
	reader.TrimLeadingSpace = true
	elements, err := reader.Read()
	if err != nil || !slices.Contains(listSettingNames, s.Name) {
		elements = []string{s.Value}
	}
	for index, element := range elements {
		elements[index] = postgres.QuoteLiteral(element)
	}
	return strings.Join(elements, ", ")
}
