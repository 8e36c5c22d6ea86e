package sqlscan

// ListenFeature is the Summary.Feature of LISTEN.
const ListenFeature = "LISTEN"

// Flags describes a SQL string.
type Flags uint32

// The flags.
const (
	// AssignsSetting marks an assignment that may outlast its transaction.
	AssignsSetting Flags = 1 << iota
	// OnlyAssignsSettings is set if every statement is SET or RESET.
	OnlyAssignsSettings
	// ComputesSettingName marks such an assignment by set_config to a name that is neither a constant nor a parameter.
	ComputesSettingName
	// AssignsEpoch and ResetsEpoch describe the last statement that changes EpochSetting.
	AssignsEpoch
	ResetsEpoch
	ReadsWritePosition
	ReadsTypeIDs
	// ReadsTableCatalog marks a use of pg_class or pg_attribute.
	ReadsTableCatalog
	// FinishesPrepared marks a single COMMIT PREPARED or ROLLBACK PREPARED.
	FinishesPrepared
	// Deallocates marks DEALLOCATE and DISCARD ALL.
	Deallocates
	ExplainsTableCreation
	// CreatesHiddenState marks session state that no query can list.
	CreatesHiddenState
	// ChangesRoles marks a statement on roles or their privileges that fires no event trigger.
	ChangesRoles
	// SetsTransactionMode marks SET TRANSACTION or BEGIN with a mode, which must precede every query of its transaction.
	SetsTransactionMode
	// DisablesReadOnly marks an assignment that may make transactions writable.
	DisablesReadOnly
	// DefinesSetting marks a local assignment of a custom setting, which stays defined after the transaction.
	DefinesSetting
	// BeginsTransaction marks BEGIN, START TRANSACTION and AND CHAIN.
	BeginsTransaction
	// EndsTransaction marks COMMIT, ROLLBACK, their synonyms and PREPARE TRANSACTION.
	EndsTransaction
	// OnlyControlsSession is set if every statement begins or ends a transaction, or is SET, RESET or SHOW.
	OnlyControlsSession
	// ContinuesAfterTransaction is set if another kind of statement follows the end of a transaction.
	ContinuesAfterTransaction
	// ReadsWritePositionEarly is set if WritePositionSetting is read by or after a statement that may write or commit.
	ReadsWritePositionEarly
	// ResetsApplicationName marks SET, RESET or DISCARD ALL if that returns application_name to its default.
	ResetsApplicationName
	// WritesLargeObject marks a call of a function that PostgreSQL 15 allows in a read-only transaction.
	WritesLargeObject
	// RunsAssignment marks the use of a function with Body.MayAssignSetting.
	RunsAssignment

	// Scan does not set the remaining flags, which concern read endpoints.

	// AssignsMinPosition and AssignsMaxStaleness mark SET or set_config of that setting, also a local one.
	AssignsMinPosition
	AssignsMaxStaleness
	// AssignsParameterName marks set_config with a parameter as the name, also a local one.
	AssignsParameterName
	// ContinuesAfterMinPosition is set if a statement that may read rows follows one with AssignsMinPosition.
	ContinuesAfterMinPosition
	// OnlyControlsSavepoint is set if SAVEPOINT, RELEASE, LOCK or DISCARD ALL is all that excludes OnlyControlsSession. They
	// leave no snapshot.
	OnlyControlsSavepoint
	// EndsLastSnapshot is set if a transaction ends after the last statement that takes a snapshot.
	EndsLastSnapshot
)

// Summary is the result of Scan.
type Summary struct {
	Flags Flags
	// Effects is the result of FindEffects, which Scan does not call.
	Effects Effects
	// Feature names a use of session state other than settings, or is empty.
	Feature string
	// Epoch is the constant that AssignsEpoch refers to, or empty if that is an expression.
	Epoch string
	// SettingNames lists custom settings, and DeallocatedNames the operands of DEALLOCATE in order.
	SettingNames, DeallocatedNames []string
	// NameParameters lists the numbers of the parameters that name a setting for AssignsSetting.
	NameParameters []int
	// DefinitionParameters lists those that name a setting for DefinesSetting.
	DefinitionParameters []int
	// LocalNames lists their values in a Bind message, which the server has not validated.
	LocalNames []string
	// LocalParameters lists the numbers of the is_local parameters that imply ComputesSettingName unless they are true.
	LocalParameters []int
	// Preparations and ExecutedNames hold the PREPARE statements and the operands of EXECUTE in order.
	Preparations  []Preparation
	ExecutedNames []string
}

// Has reports whether any of flags is set.
func (s *Summary) Has(flags Flags) bool { return s.Flags&flags != 0 }

// DependsOnParameters reports whether the values of a Bind message complete the summary.
func (s *Summary) DependsOnParameters() bool {
	return len(s.NameParameters)+len(s.DefinitionParameters)+len(s.LocalParameters) > 0
}

// IsEmpty reports whether the SQL has neither a flag nor a feature.
func (s *Summary) IsEmpty() bool { return s.Flags == 0 && s.Feature == "" }
