package formats

import (
	"cmp"
	"fmt"
	"go/types"
	"reflect"
	"slices"
	"strings"
)

// Description lists what the encoded form of some roots depends on.
type Description struct {
	// Lines holds one line for each scalar of each root: the root's name, the path of keys, and the scalar's type.
	Lines []string
	// UntaggedFields are the fields whose key is their Go name.
	UntaggedFields []*types.Var
}

// Describe returns the description of roots.
func Describe(roots []Root) Description {
	var description Description
	for _, root := range roots {
		description.addType(root.Name+" $", root.Type, nil)
	}
	return description
}

func (d *Description) addType(path string, valueType types.Type, ancestors []types.Type) {
	if slices.Contains(ancestors, valueType) {
		d.Lines = append(d.Lines, path+" recursive")
		return
	}
	ancestors = append(ancestors, valueType)
	if hasOwnEncoding(valueType) {
		d.Lines = append(d.Lines, path+" "+strings.TrimPrefix(valueType.String(), modulePrefix))
		return
	}
	switch underlying := valueType.Underlying().(type) {
	case *types.Pointer:
		d.addType(path, underlying.Elem(), ancestors)
	case *types.Slice:
		d.addType(path+"[]", underlying.Elem(), ancestors)
	case *types.Array:
		d.addType(fmt.Sprintf("%s[%d]", path, underlying.Len()), underlying.Elem(), ancestors)
	case *types.Map:
		d.addType(path+"{key}", underlying.Key(), ancestors)
		d.addType(path+"{value}", underlying.Elem(), ancestors)
	case *types.Struct:
		d.addFields(path, underlying, ancestors)
	default:
		d.Lines = append(d.Lines, path+" "+underlying.String())
	}
}

func (d *Description) addFields(path string, structType *types.Struct, ancestors []types.Type) {
	isArray := structType.NumFields() > 0 && strings.Contains(structType.Tag(0), "toarray")
	for index := range structType.NumFields() {
		field, tag := structType.Field(index), reflect.StructTag(structType.Tag(index))
		key, _, _ := strings.Cut(cmp.Or(tag.Get("cbor"), tag.Get("json")), ",")
		_, isStruct := field.Type().Underlying().(*types.Struct)
		_, isPointer := field.Type().(*types.Pointer)
		switch {
		case key == "" && field.Embedded() && (isStruct || isPointer):
			d.addType(path, field.Type(), ancestors)
		case key == "-" || !field.Exported():
		case isArray:
			// A decoder requires the exact number of elements.
			d.addType(fmt.Sprintf("%s.%d/%d", path, index, structType.NumFields()-1), field.Type(), ancestors)
		default:
			if key == "" && !slices.Contains(d.UntaggedFields, field.Origin()) {
				d.UntaggedFields = append(d.UntaggedFields, field.Origin())
			}
			d.addType(path+"."+cmp.Or(key, field.Name()), field.Type(), ancestors)
		}
	}
}

func hasOwnEncoding(valueType types.Type) bool {
	named, isNamed := types.Unalias(valueType).(*types.Named)
	if !isNamed || named.Obj().Pkg() == nil {
		return false
	}
	if _, isStruct := named.Underlying().(*types.Struct); isStruct && !strings.HasPrefix(named.String(), modulePrefix) {
		return true
	}
	return slices.ContainsFunc(slices.Collect(named.Methods()), func(method *types.Func) bool {
		return method.Name() == "MarshalCBOR" || method.Name() == "MarshalBinary"
	})
}
