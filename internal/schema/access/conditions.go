package access

import (
	"cmp"
	"fmt"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
)

// describeDifferences turns each difference that the application can observe into a condition. failures has
// the errors of the statements that should have removed them.
func (p *statePair) describeDifferences(differences []difference, failures map[string]error) Result {
	result := Result{primary: p.primary, local: p.local}
	var passwordRoles []string
	for _, d := range differences {
		failure := failures[d.name]
		result.shouldRetry = result.shouldRetry || isConcurrencyError(failure)
		switch isObservable := p.isObservable(d); {
		case isObservable && d.kind == kindPassword:
			passwordRoles = append(passwordRoles, postgres.QuoteIdentifier(d.role))
		case isObservable:
			result.conditions = append(result.conditions, p.newCondition(d, failure))
		case failure != nil:
			result.warnings = append(result.warnings, d.describe(failure))
		}
	}
	if len(passwordRoles) > 0 {
		result.conditions = append(result.conditions, p.newPasswordCondition(passwordRoles))
	}
	return result
}

// isObservable reports whether the application could notice the difference after a cutover. Each server keeps its
// own role for lagproof and its own administrators, but the application may log in as one, so their settings count.
func (p *statePair) isObservable(d difference) bool {
	primaryRole, localRole := p.primaryRoles[d.role], p.localRoles[d.role]
	switch {
	case (d.kind == kindRoleSetting || d.kind == kindDatabaseSetting) && primaryRole.hasOption("LOGIN") &&
		localRole.hasOption("LOGIN"):
		return !d.isHarmless
	case d.role == p.primary.SessionRole, d.role == p.local.SessionRole:
		return false
	case d.kind < kindDatabaseOwner && primaryRole.isAdministrative() && localRole.isAdministrative():
		return false
	case d.kind == kindRole:
		isDropped := localRole.Origin == originCopied || p.base[d.name] != ""
		return !isDropped
	case d.kind == kindPassword:
		return primaryRole.hasOption("LOGIN")
	case d.kind == kindMembership:
		return !d.isHarmless || p.isCopied(d.role)
	default:
		return !d.isHarmless
	}
}

func (d difference) describe(failure error) string {
	message := fmt.Sprintf("%s is %s on this copy and %s on the primary",
		d.description, d.formatValue(d.localValue), d.formatValue(d.primaryValue))
	if d.isSecret() && d.localValue != "" && d.primaryValue != "" {
		message = d.description + " has another value on this copy than on the primary"
	}
	if failure != nil {
		message += fmt.Sprintf(", and could not be changed: %v", postgres.RedactError(failure))
	}
	return message
}

func (d difference) formatValue(value string) string {
	if value != "" && d.isSecret() {
		return valuePresent
	}
	return cmp.Or(value, "absent")
}

func (p *statePair) newCondition(d difference, failure error) readiness.Condition {
	kind, _, _ := strings.Cut(d.name, ":")
	condition := readiness.Condition{
		Kind: readiness.Kind(kind), Name: d.name, IsTargetOnly: true, Message: d.describe(failure),
	}.WithValues(d.formatValue(d.primaryValue), d.formatValue(d.localValue))
	switch statement, _, _ := strings.Cut(d.getSQL(), "; REVOKE ADMIN OPTION FOR "); {
	case p.exposesOwnRole(d):
		condition.Message += fmt.Sprintf(", because lagproof's role would become a member of %s too, "+
			"which can change how it logs in",
			postgres.QuoteIdentifier(d.subject))
		condition.Remedy = "if it does not, grant that role to lagproof's role there"
	case statement == "", d.isSecret() && d.primaryValue != "":
		condition.Remedy = "make the two equal"
	default:
		condition.Remedy = "run " + statement + " there"
	}
	return condition
}

// newPasswordCondition has the epoch in its name, so that the acceptance for a cutover does not cover the rollback.
func (p *statePair) newPasswordCondition(roleNames []string) readiness.Condition {
	cause := "their verifiers differ, as they do for equal passwords that were set separately"
	if !p.primary.HasPasswords || !p.local.HasPasswords {
		cause = "pg_authid is not readable"
	}
	return readiness.Condition{
		Kind: readiness.KindRole, Name: fmt.Sprintf("passwords:epoch_%d", p.primary.OpenEpoch), IsTargetOnly: true,
		Message: fmt.Sprintf("the passwords of %s are not known to equal the primary's, because %s. "+
			"Set them on this copy before you accept that",
			strings.Join(roleNames, ", "), cause),
	}
}
