// Package formats finds, by type-checking the source, every type that lagproof stores or transmits.
//
// Every release's stored data must stay readable, which this package and test/e2e/upgrade_test.go check. To change a
// format:
//
//   - For a relation of schema lagproof, add internal/schema/migrations/sql/NNNN_topic.sql.
//   - For a function or an event trigger, edit its SQL, and drop an old signature in a migration. The first such change
//     of a release needs a migration, even an empty one. Keep what the previous release's gateway calls.
//   - For a DDL marker, keep replaying the old form, which can still be in a log.
//   - For a field of a stored record or of JSON output, add a tagged key whose zero value is safe. Never change a
//     released key.
//   - For a message or an endpoint, raise version.Protocol once per release.
//   - For any digest value, raise version.Digest and version.Protocol.
package formats

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

const modulePrefix = "lagproof.dev/lagproof/internal/"

// libraryCodecs maps each function of another module that encodes or decodes a value to the index of that parameter.
var libraryCodecs = map[string]int{
	"encoding/json.Marshal":                            0,
	"encoding/json.MarshalIndent":                      0,
	"encoding/json.Unmarshal":                          1,
	"(*encoding/json.Encoder).Encode":                  0,
	"(*encoding/json.Decoder).Decode":                  0,
	"(github.com/fxamacker/cbor/v2.EncMode).Marshal":   0,
	"(github.com/fxamacker/cbor/v2.DecMode).Unmarshal": 1,
}

// Root is a type that reaches a codec.
type Root struct {
	// Name is an endpoint's path followed by "request" or "response", or else the name of the type.
	Name string
	Type types.Type
}

// codecInput is a parameter or type parameter of a function that passes it to a codec.
type codecInput struct {
	function        string
	index           int
	isTypeParameter bool
}

type finder struct {
	inputs map[codecInput]bool
	roots  map[string]types.Type
}

// Load type-checks the packages under internal/ of the module in moduleDirectory.
func Load(moduleDirectory string) ([]*packages.Package, error) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax, Dir: moduleDirectory}, "./internal/...")
	for _, loadedPackage := range loaded {
		for _, packageError := range loadedPackage.Errors {
			err = errors.Join(err, packageError)
		}
	}
	return loaded, err
}

// FindRoots returns the messages of all endpoints and the types that reach a codec, also through wrapper functions.
func FindRoots(loaded []*packages.Package) []Root {
	f := finder{inputs: map[codecInput]bool{}, roots: map[string]types.Type{}}
	for function, index := range libraryCodecs {
		f.inputs[codecInput{function: function, index: index}] = true
	}
	for inputCount := 0; inputCount != len(f.inputs); {
		inputCount = len(f.inputs)
		for _, loadedPackage := range loaded {
			f.inspectPackage(loadedPackage)
		}
	}
	var roots []Root
	for name, rootType := range f.roots {
		roots = append(roots, Root{name, rootType})
	}
	slices.SortFunc(roots, func(a, b Root) int { return strings.Compare(a.Name, b.Name) })
	return roots
}

func (f finder) inspectPackage(loadedPackage *packages.Package) {
	info := loadedPackage.TypesInfo
	for _, object := range info.Defs {
		if endpoint, isConstant := object.(*types.Const); isConstant {
			f.inspectEndpoint(endpoint)
		}
	}
	for _, file := range loadedPackage.Syntax {
		for _, declaration := range file.Decls {
			function, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction {
				continue
			}
			caller := info.Defs[function.Name].(*types.Func)
			for node := range ast.Preorder(function) {
				switch node := node.(type) {
				case *ast.CallExpr:
					f.inspectCall(info, caller, node)
				case *ast.Ident:
					f.inspectInstance(info, caller, node)
				}
			}
		}
	}
}

func (f finder) inspectEndpoint(endpoint *types.Const) {
	named, isNamed := endpoint.Type().(*types.Named)
	if !isNamed || named.TypeArgs().Len() == 0 || !strings.HasPrefix(named.String(), modulePrefix+"platform/rpc.") {
		return
	}
	unscopedPath, _, _ := strings.Cut(constant.StringVal(endpoint.Val()), "{")
	for index := range named.TypeArgs().Len() {
		name := fmt.Sprintf("%s %s", unscopedPath, []string{"request", "response"}[index])
		f.roots[name] = named.TypeArgs().At(index)
	}
}

func (f finder) inspectCall(info *types.Info, caller *types.Func, call *ast.CallExpr) {
	callee, isFunction := typeutil.Callee(info, call).(*types.Func)
	if !isFunction {
		return
	}
	for index, argument := range call.Args {
		if !f.inputs[codecInput{function: callee.FullName(), index: index}] {
			continue
		}
		identifier, _ := argument.(*ast.Ident)
		parameters := slices.Collect(caller.Signature().Params().Variables())
		parameterIndex := slices.IndexFunc(parameters, func(parameter *types.Var) bool {
			return parameter == info.Uses[identifier]
		})
		if parameterIndex >= 0 && types.IsInterface(info.TypeOf(argument)) {
			f.inputs[codecInput{function: caller.FullName(), index: parameterIndex}] = true
		} else {
			f.addType(caller, info.TypeOf(argument))
		}
	}
}

func (f finder) inspectInstance(info *types.Info, caller *types.Func, identifier *ast.Ident) {
	callee, isFunction := info.Uses[identifier].(*types.Func)
	if !isFunction {
		return
	}
	arguments := info.Instances[identifier].TypeArgs
	for index := range arguments.Len() {
		if f.inputs[codecInput{callee.FullName(), index, true}] {
			f.addType(caller, arguments.At(index))
		}
	}
}

func (f finder) addType(caller *types.Func, valueType types.Type) {
	switch valueType := valueType.(type) {
	case *types.Pointer, *types.Slice, *types.Map:
		f.addType(caller, valueType.(interface{ Elem() types.Type }).Elem())
	case *types.TypeParam:
		f.inputs[codecInput{caller.FullName(), valueType.Index(), true}] = true
	case *types.Struct:
		f.roots[strings.ReplaceAll(caller.FullName(), modulePrefix, "")] = valueType
	default:
		if strings.HasPrefix(valueType.String(), modulePrefix) {
			f.roots[strings.ReplaceAll(valueType.String(), modulePrefix, "")] = valueType
		}
	}
}
