package upstream

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

// accessRulesSQL returns the TCP rules for role $1 and this database in the server's order. $2 is ruleFile.rules. A
// superuser is no implicit member of a group, so it cannot use pg_has_role.
const accessRulesSQL = `
	WITH RECURSIVE membership (oid) AS (
		SELECT oid FROM pg_roles WHERE rolname = $1::text
		UNION SELECT roleid FROM pg_auth_members JOIN membership ON member = membership.oid
	), groups AS (SELECT rolname::text FROM membership JOIN pg_roles USING (oid))
	SELECT line_number, type, coalesce(address, ''), coalesce(netmask, ''), auth_method, coalesce(options::text ~ 'clientcert=', false)
	FROM json_populate_recordset(NULL::pg_hba_file_rules, $2::text::json)
	WHERE type <> 'local' AND auth_method IS NOT NULL
		AND EXISTS (SELECT FROM unnest(database) AS name WHERE CASE
			WHEN name = 'sameuser' THEN current_database() = $1
			WHEN name IN ('samerole', 'samegroup') THEN current_database() IN (TABLE groups)
			WHEN name LIKE '/%' THEN current_database() ~ substr(name, 2)
			ELSE name IN ('all', current_database()) END)
		AND EXISTS (SELECT FROM unnest(user_name) AS name WHERE CASE
			WHEN name LIKE '+%' THEN substr(name, 2) IN (TABLE groups)
			WHEN name LIKE '/%' THEN $1 ~ substr(name, 2)
			ELSE name IN ('all', $1) END)`

// Client is what pg_hba.conf knows about a client.
type Client struct {
	Role        string
	Address     netip.Addr
	IsEncrypted bool
}

type accessRule struct {
	LineNumber                     int
	Type, Address, Netmask, Method string
	RequiresCertificate            bool
}

// CheckAccess returns a *LoginError unless pg_hba.conf would let client log in directly with a password.
func (c *Copy) CheckAccess(ctx context.Context, client Client) error {
	ruleSets, err := c.readRuleSets(ctx)
	for index := 0; err == nil && index < len(ruleSets); index++ {
		err = c.checkRules(ctx, ruleSets[index], client)
	}
	return err
}

func (c *Copy) checkRules(ctx context.Context, ruleSet string, client Client) error {
	var rules []accessRule
	if err := c.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) (err error) {
		rows, _ := connection.Query(ctx, accessRulesSQL, strings.ToValidUTF8(client.Role, "?"), ruleSet)
		rules, err = pgx.CollectRows(rows, pgx.RowToStructByPos[accessRule])
		return err
	}); err != nil {
		return fmt.Errorf("apply the rules of pg_hba.conf: %w", err)
	}
	subject := fmt.Sprintf("host %q, user %q", client.Address, client.Role)
	index := slices.IndexFunc(rules, func(rule accessRule) bool { return rule.appliesTo(ctx, client) })
	switch {
	case index < 0:
		return &LoginError{pgerrcode.InvalidAuthorizationSpecification, "no pg_hba.conf entry for " + subject}
	case rules[index].Method == "reject":
		return &LoginError{pgerrcode.InvalidAuthorizationSpecification, "pg_hba.conf rejects connection for " + subject}
	case !rules[index].acceptsPassword():
		return &LoginError{pgerrcode.InvalidAuthorizationSpecification, fmt.Sprintf("line %d of pg_hba.conf requires "+
			"an authentication "+
			"for %s that the gateway cannot perform; see gateway.allowed_networks", rules[index].LineNumber, subject)}
	default:
		return nil
	}
}

func (r accessRule) acceptsPassword() bool {
	return !r.RequiresCertificate && slices.Contains([]string{"trust", "scram-sha-256", "md5", "password"}, r.Method)
}

func (r accessRule) appliesTo(ctx context.Context, client Client) bool {
	if r.Type == "hostgssenc" || r.Type == "hostssl" && !client.IsEncrypted ||
		r.Type == "hostnossl" && client.IsEncrypted {
		return false
	}
	switch network, err := netip.ParseAddr(r.Address); {
	case r.Address == "all":
		return true
	case r.Address == "samehost", r.Address == "samenet":
		// Only the server knows its interfaces, so such a rule can deny access but not grant it.
		return !r.acceptsPassword()
	case err != nil:
		return hasHostName(ctx, client.Address, strings.ToLower(r.Address))
	default:
		mask, _ := netip.ParseAddr(r.Netmask)
		subnet := net.IPNet{IP: network.AsSlice(), Mask: mask.AsSlice()}
		return subnet.Contains(client.Address.AsSlice())
	}
}

// hasHostName requires a reverse and a forward lookup to agree, as PostgreSQL does. A pattern with a leading period is
// a suffix.
func hasHostName(ctx context.Context, address netip.Addr, pattern string) bool {
	names, _ := net.DefaultResolver.LookupAddr(ctx, address.String())
	return slices.ContainsFunc(names, func(name string) bool {
		name = strings.ToLower(strings.TrimSuffix(name, "."))
		if name != pattern && (!strings.HasPrefix(pattern, ".") || !strings.HasSuffix(name, pattern)) {
			return false
		}
		addresses, _ := net.DefaultResolver.LookupHost(ctx, name)
		return slices.Contains(addresses, address.String())
	})
}
