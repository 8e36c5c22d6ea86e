/*
 * A test double for the patches with which a managed service extends and limits its administrator role.
 * The members of provider.role may run the statements that provider.delegated lists, as if they were superusers.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_event_trigger.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "replication/walsender.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/guc.h"
#include "utils/syscache.h"

PG_MODULE_MAGIC;

static char *role_name, *delegated, *refused_commands;
static ProcessUtility_hook_type previous_utility_hook;

static bool
is_delegated(Node *statement)
{
	const char *kind = NULL;
	Oid			role;

	if (IsA(statement, CreateEventTrigStmt))
		kind = "event_trigger";
	else if (IsA(statement, CreateExtensionStmt) || IsA(statement, AlterExtensionStmt))
		kind = "extension";
	else if (IsA(statement, VariableSetStmt) && ((VariableSetStmt *) statement)->name != NULL &&
			 strcmp(((VariableSetStmt *) statement)->name, "session_replication_role") == 0)
		kind = "session_replication_role";
	if (kind == NULL || strstr(delegated, kind) == NULL || superuser())
		return false;
	role = get_role_oid(role_name, true);
	return OidIsValid(role) && has_privs_of_role(GetUserId(), role);
}

/* ALTER EVENT TRIGGER ... OWNER TO would refuse an owner that is no superuser. */
static void
set_trigger_owner(const char *name, Oid owner)
{
	Relation	catalog = table_open(EventTriggerRelationId, RowExclusiveLock);
	HeapTuple	tuple;

	CommandCounterIncrement();
	tuple = SearchSysCacheCopy1(EVENTTRIGGERNAME, CStringGetDatum(name));
	((Form_pg_event_trigger) GETSTRUCT(tuple))->evtowner = owner;
	CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
	table_close(catalog, RowExclusiveLock);
}

static void
process_utility(PlannedStmt *planned, const char *text, bool is_read_only, ProcessUtilityContext context,
				ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *receiver, QueryCompletion *completion)
{
	Node	   *statement = planned->utilityStmt;
	bool		is_elevated = is_delegated(statement);
	Oid			user;
	int			security_context;

	/* The abort of a transaction or subtransaction restores the user. */
	GetUserIdAndSecContext(&user, &security_context);
	if (is_elevated)
		SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security_context | SECURITY_LOCAL_USERID_CHANGE);
	(previous_utility_hook ? previous_utility_hook : standard_ProcessUtility)
		(planned, text, is_read_only, context, parameters, environment, receiver, completion);
	if (is_elevated)
		SetUserIdAndSecContext(user, security_context);
	if (is_elevated && IsA(statement, CreateEventTrigStmt))
		set_trigger_owner(((CreateEventTrigStmt *) statement)->trigname, user);
}

/* A replication command has no hook of its own, but with log_replication_commands it is logged before it runs. */
static void
refuse_replication_command(ErrorData *entry)
{
	static const char *const commands[] = {"START_REPLICATION PHYSICAL", "TIMELINE_HISTORY"};

	if (!am_db_walsender || entry->elevel != LOG || strncmp(entry->message, "received replication command", 28) != 0)
		return;
	for (int index = 0; index < lengthof(commands); index++)
		if (strstr(entry->message, commands[index]) != NULL && strstr(refused_commands, commands[index]) != NULL)
			ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg("the provider refuses %s", commands[index]));
}

void		_PG_init(void);

void
_PG_init(void)
{
	DefineCustomStringVariable("provider.role", "The administrator role.", NULL, &role_name, "", PGC_SIGHUP, 0, NULL, NULL, NULL);
	DefineCustomStringVariable("provider.delegated", "The kinds of statement that it may run.", NULL, &delegated, "",
							   PGC_SIGHUP, 0, NULL, NULL, NULL);
	DefineCustomStringVariable("provider.refused_commands", "The replication commands that fail.", NULL, &refused_commands, "",
							   PGC_SIGHUP, 0, NULL, NULL, NULL);
	previous_utility_hook = ProcessUtility_hook;
	ProcessUtility_hook = process_utility;
	emit_log_hook = refuse_replication_command;
}
