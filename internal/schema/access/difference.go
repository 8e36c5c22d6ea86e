package access

import (
	"cmp"
	"maps"
	"slices"
)

// difference is a property whose value on this copy is not known to equal the primary's.
type difference struct {
	// property is the primary's, or this copy's if the primary lacks it.
	property
	primaryValue, localValue string
}

// getSQL returns the statement that removes the difference, or "" if there is none.
func (d difference) getSQL() string {
	if d.primaryValue == "" {
		return d.resetSQL
	}
	return d.setSQL
}

// statePair is the state of a replica beside that of the primary.
type statePair struct {
	primary, local                     State
	primaryRoles, localRoles           map[string]role
	primaryProperties, localProperties propertySet
	// base is the primary's earlier state; see baseline.primary.
	base propertyDigests
}

// newStatePair assumes that the primary has not changed if base is nil.
func newStatePair(primary, local State, base propertyDigests) *statePair {
	pair := &statePair{
		primary: primary, primaryRoles: primary.indexRoles(), primaryProperties: primary.listProperties(local),
		local: local, localRoles: local.indexRoles(), localProperties: local.listProperties(local), base: base,
	}
	if base == nil {
		pair.base = pair.primaryProperties.computeDigests()
	}
	return pair
}

// listDifferences returns the differences in the order in which statements can remove them.
func (p *statePair) listDifferences() (differences []difference) {
	properties := maps.Clone(p.localProperties)
	maps.Copy(properties, p.primaryProperties)
	for name, entry := range properties {
		primaryValue, localValue := p.primaryProperties[name].value, p.localProperties[name].value
		isCompared := !p.isOfOneServer(entry.role) || p.admitsOwnLogin(entry)
		if (primaryValue != localValue || primaryValue == valueUnknown) && isCompared {
			entry.isHarmless = entry.isHarmless && (localValue == "" || p.localProperties[name].isHarmless)
			differences = append(differences, difference{entry, primaryValue, localValue})
		}
	}
	sortDifferences(differences)
	return differences
}

// sortDifferences puts removals first, because the reverse of a membership cannot be granted while it exists.
func sortDifferences(differences []difference) {
	slices.SortFunc(differences, func(a, b difference) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), min(len(a.primaryValue), 1)-min(len(b.primaryValue), 1),
			cmp.Compare(a.name, b.name))
	})
}

// isOfOneServer reports whether a target had the role before the migration and the other copy never did,
// as with a provider's own roles.
func (p *statePair) isOfOneServer(roleName string) bool {
	primaryRole, isOnPrimary := p.primaryRoles[roleName]
	localRole, isLocal := p.localRoles[roleName]
	return !isLocal && primaryRole.Origin == originPreexisting ||
		!isOnPrimary && localRole.Origin == originPreexisting && p.base[formatRoleName(roleName)] == ""
}

// admitsOwnLogin reports whether entry gives one of this server's own logins the privileges of one of the application's
// roles. That login can be a role that the primary dropped after a seed or an earlier migration had copied it.
func (p *statePair) admitsOwnLogin(entry property) bool {
	login, group := p.localRoles[entry.role], p.primaryRoles[entry.subject]
	return entry.kind == kindMembership && !entry.isHarmless && login.hasOption("LOGIN") && !login.IsSuperuser &&
		group.Name != "" && group.Origin != originPreexisting
}

func (p *statePair) hasChangedOnPrimary(d difference) bool {
	return p.base[d.name] != computeDigest(d.primaryValue)
}

// shouldAdopt reports whether lagproof removes the difference by changing this copy.
func (p *statePair) shouldAdopt(d difference) bool {
	switch {
	case d.getSQL() == "", d.kind == kindRole, d.kind == kindGlobalSetting, d.kind == kindConnectionLimit,
		d.kind == kindServerGrant && (!p.local.IsOnlyDatabase || d.hasOptions):
		// A dropped role can own objects in other databases, so it only loses its attributes and memberships.
		// The other kinds would affect other databases, or limit lagproof's own connections.
		return false
	case d.kind == kindPassword && p.primaryRoles[d.role].Name == "":
		return false
	case d.kind >= kindDatabaseOwner:
		return p.shouldAdoptInDatabase(d)
	case d.role == p.local.SessionRole, p.exposesOwnRole(d):
		return false
	case p.isCopied(d.role):
		return true
	case d.kind == kindMembership && p.isCopied(d.subject):
		return d.primaryValue != "" || p.hasChangedOnPrimary(d)
	default:
		return p.hasChangedOnPrimary(d) && p.followsChange(d)
	}
}

// shouldAdoptInDatabase keeps what was set on a target alone. The original source follows only changes.
func (p *statePair) shouldAdoptInDatabase(d difference) bool {
	if d.kind == kindDatabaseGrant && d.role == p.local.SessionRole && d.primaryValue == "" {
		return false
	}
	isPublicGrant := d.kind == kindDatabaseGrant && d.role == ""
	return p.hasChangedOnPrimary(d) ||
		p.local.IsRestored && (d.primaryValue != "" || isPublicGrant || p.isCopied(d.role))
}

// isCopied reports whether lagproof created the role here, after one that is not a target's own.
func (p *statePair) isCopied(roleName string) bool {
	return p.localRoles[roleName].Origin == originCopied && p.primaryRoles[roleName].Origin != originPreexisting
}

// followsChange reports whether a role that lagproof did not create may be altered. One that has another
// use on this server gets only a new password and new login attributes, and not those of a dropped role.
func (p *statePair) followsChange(d difference) bool {
	localRole := p.localRoles[d.role]
	primaryRole, isOnPrimary := p.primaryRoles[d.role]
	if localRole.Origin == originPreexisting || primaryRole.Origin == originPreexisting {
		return false
	}
	isLoginProperty := slices.ContainsFunc([]string{
		"password", "login", "connection_limit", "valid_until",
	}, func(suffix string) bool {
		return d.name == formatRoleName(d.role, suffix)
	})
	return !localRole.IsShared || isOnPrimary && isLoginProperty && !localRole.isAdministrative()
}

// exposesOwnRole reports whether a new membership would make lagproof's role an indirect member of one of the
// server's own groups. pg_hba.conf can select the authentication method by such a group, as with rds_iam.
func (p *statePair) exposesOwnRole(d difference) bool {
	group := p.localRoles[d.subject]
	return d.kind == kindMembership && d.localValue == "" && d.isHarmless &&
		p.localRoles[d.role].IsJoined && !group.IsJoined && group.Origin == originPreexisting
}

// advanceBase returns the next base. A change that has not been adopted stays a change.
func (p *statePair) advanceBase(remaining []difference) propertyDigests {
	next := p.primaryProperties.computeDigests()
	for _, d := range remaining {
		next[d.name] = p.base[d.name]
	}
	maps.DeleteFunc(next, func(_, digest string) bool { return digest == "" })
	return next
}
