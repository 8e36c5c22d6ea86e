package snapshot

// ConvertBinaryValue returns the text of value, a result of the send function of the type with typeOID, if it knows that type.
func ConvertBinaryValue(typeOID uint32, value []byte) (text []byte, isValid bool) {
	if convert := binaryConverters[typeOID]; convert != nil {
		return convert([]byte{}, value)
	}
	return nil, false
}
