package wire

import (
	"fmt"
	"maps"
	"reflect"
)

// Union numbers the pointer types that implement the interface U.
type Union[U Value] struct {
	typeByKind [256]reflect.Type
	kindByType map[reflect.Type]uint8
}

// NewUnion returns the union of the types of prototypes, which are nil pointers.
func NewUnion[U Value](prototypes map[uint8]U) *Union[U] {
	u := &Union[U]{kindByType: make(map[reflect.Type]uint8)}
	for kind, prototype := range prototypes {
		pointerType := reflect.TypeOf(prototype)
		u.typeByKind[kind], u.kindByType[pointerType] = pointerType.Elem(), kind
	}
	return u
}

// AddKind returns a copy of the union that also has the type of prototype.
func (u *Union[U]) AddKind(kind uint8, prototype U) *Union[U] {
	if existing := u.typeByKind[kind]; existing != nil {
		panic(fmt.Sprintf("wire: kind %d is that of %v", kind, existing))
	}
	extended, pointerType := &Union[U]{u.typeByKind, maps.Clone(u.kindByType)}, reflect.TypeOf(prototype)
	extended.typeByKind[kind], extended.kindByType[pointerType] = pointerType.Elem(), kind
	return extended
}

// GetKind returns the number of value's type. It panics if the union lacks that type.
func (u *Union[U]) GetKind(value U) uint8 {
	kind, found := u.kindByType[reflect.TypeOf(value)]
	if !found {
		panic(fmt.Sprintf("wire: %T has no kind number", value))
	}
	return kind
}

// NewValue returns a pointer to a zero value of kind, or false if kind is unknown.
func (u *Union[U]) NewValue(kind uint8) (value U, found bool) {
	valueType := u.typeByKind[kind]
	if valueType == nil {
		return value, false
	}
	return reflect.New(valueType).Interface().(U), true
}

// Transcode transcodes the kind number and then the value.
func (u *Union[U]) Transcode(c *Codec, value *U) {
	var kind uint8
	if !c.IsDecoding() {
		kind = u.GetKind(*value)
	}
	Uint(c, &kind)
	if c.IsDecoding() {
		var found bool
		*value, found = u.NewValue(kind)
		if !found {
			c.Fail("kind is %d, which this build does not know", kind)
			return
		}
	}
	(*value).Transcode(c)
}
