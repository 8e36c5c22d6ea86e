package preflight

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Compare returns the reasons why target cannot hold the database that source describes.
func Compare(source, target Facts) []Finding {
	if target.IsInstalled || source.MajorVersion == 0 || target.MajorVersion == 0 {
		return nil
	} else if target.IsStandby {
		return slices.Concat(compareServers(source, target), compareFeatures(source, target))
	}
	return slices.Concat(compareServers(source, target), compareHashPartitions(source, target),
		compareFeatures(source, target), compareVersions(source, target), compareRoles(source, target), compareLargeObjects(source, target))
}

func compareServers(source, target Facts) []Finding {
	var findings []Finding
	if target.MajorVersion < source.MajorVersion {
		findings = append(findings, newError("server_version",
			fmt.Sprintf("is %d, which cannot accept every definition and value of the source's %d",
				target.MajorVersion, source.MajorVersion),
			fmt.Sprintf("Use PostgreSQL %d or later.", source.MajorVersion)))
	}
	if target.Encoding != source.Encoding && target.Encoding != "UTF8" {
		findings = append(findings, newError("server_encoding",
			fmt.Sprintf("is %s, but the source has %s", target.Encoding, source.Encoding),
			fmt.Sprintf("Create the database with ENCODING '%s' TEMPLATE template0.", source.Encoding)))
	}
	if source.Encoding == "SQL_ASCII" && target.Encoding == "UTF8" {
		findings = append(findings, newWarning("server_encoding",
			"is UTF8, but the source has SQL_ASCII, so a value that is not valid UTF-8 delays the copy or is a "+
				"mismatch until it is corrected on the source",
			"Create the database with ENCODING 'SQL_ASCII' TEMPLATE template0 to keep every byte."))
	}
	if target.LockCapacity < source.RelationCount {
		findings = append(findings, newError("max_locks_per_transaction",
			fmt.Sprintf("allows %d locks in total, but the schema is restored in one transaction and has %d relations",
				target.LockCapacity, source.RelationCount),
			"Raise it and restart the server."))
	}
	return findings
}

func compareFeatures(source, target Facts) []Finding {
	var findings []Finding
	for _, name := range slices.Sorted(maps.Keys(source.ExtensionSchemas)) {
		if !slices.Contains(target.AvailableExtensions, name) {
			findings = append(findings, newError("extension "+name, "is used on the source and is not available here",
				"Install the extension's package on this server."))
		} else if schemaName, isCreated := target.ExtensionSchemas[name]; isCreated &&
			schemaName != source.ExtensionSchemas[name] {
			findings = append(findings, newError("extension "+name,
				fmt.Sprintf("is in schema %s, but the source has it in %s", schemaName, source.ExtensionSchemas[name]),
				"Drop it here, or create it in the source's schema."))
		}
	}
	// A managed service can permit these to its administrative role, which no catalog shows.
	if names := subtract(source.SuperuserObjects, target.SuperuserObjects); len(names) > 0 && !target.IsSuperuser {
		findings = append(findings, newWarning(strings.Join(names, ", "),
			"needs a superuser to be created, so the copy cannot begin unless this service permits it to lagproof's role",
			"Have a superuser create each extension here, and drop the other objects on the source, or use a superuser."))
	}
	for _, name := range subtract(source.UsedCollations, target.AvailableCollations) {
		findings = append(findings, newError("collation "+name, "is used on the source and does not exist here",
			"Install the locale, and run SELECT pg_import_system_collations('pg_catalog')."))
	}
	return findings
}

func compareRoles(source, target Facts) []Finding {
	var findings []Finding
	missingRoles := subtract(source.Roles, target.Roles)
	if len(missingRoles) > 0 && !target.CanCreateRoles {
		findings = append(findings, newError("role "+strings.Join(missingRoles, ", "),
			"does not exist here, and lagproof's role cannot create roles",
			"Give lagproof's role the CREATEROLE attribute, or create the roles."))
	}
	for _, name := range subtract(subtract(source.OwnerRoles, missingRoles), target.UsableRoles) {
		findings = append(findings, newError("role "+name,
			"owns objects on the source, and lagproof's role here is not a member of it",
			"Grant it to lagproof's role, or give the objects another owner."))
	}
	if existingRoles := subtract(source.LoginRoles, missingRoles); len(existingRoles) > 0 {
		findings = append(findings, newWarning("role "+strings.Join(existingRoles, ", "),
			"already exists here, so its password, its attributes and its memberships in other existing roles "+
				"are not copied",
			"Drop the role here, or make it equal to the source's. "+
				"Each difference blocks cutover until you accept it."))
	}
	if superusers := subtract(source.Superusers, target.Superusers); len(superusers) > 0 && !target.IsSuperuser {
		findings = append(findings, newWarning("role "+strings.Join(superusers, ", "),
			"is a superuser on the source, and lagproof's role cannot make it one here",
			"Make sure that the application does not need that attribute, and accept the difference before cutover."))
	}
	return findings
}

func subtract(names, removedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removedNames, name) })
}
