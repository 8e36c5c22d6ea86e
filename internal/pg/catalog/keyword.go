package catalog

// laterKeywords matches the identifiers that PostgreSQL 15 prints without quotes and a later supported version with
// them.
const laterKeywords = `json|json_(?:array|arrayagg|exists|object|objectagg|query|scalar|serialize|table|value)|merge_action|system_user`

// unquoteKeywordsArguments completes a call of regexp_replace that gives a printed name or expression the same text on
// every version. The pattern consumes each literal and quoted identifier, and removes only the quotes of laterKeywords.
const unquoteKeywordsArguments = `'(''[^'']*'')|"(` + laterKeywords + `)"|("(?:[^"]|"")*")', '\1\2\3', 'g'`
