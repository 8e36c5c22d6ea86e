package sqlscan

import (
	"bytes"
	"slices"
	"strings"
)

// backslashMask is valid in none of multibyteEncodings.
const backslashMask = 0xff

// multibyteEncodings are the values of client_encoding in which the second byte of a character can be a backslash.
var multibyteEncodings = []string{"SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "GB18030"}

// ScanEncoded calls scan, which reads sql, while no byte of a multibyte character of encoding looks like a backslash.
func ScanEncoded(sql []byte, encoding string, scan func() Summary) Summary {
	if !slices.Contains(multibyteEncodings, encoding) || bytes.IndexByte(sql, '\\') < 0 || bytes.IndexByte(sql, backslashMask) >= 0 {
		return scan()
	}
	hasKatakana := encoding == "SJIS" || encoding == "SHIFT_JIS_2004"
	for index := 0; index+1 < len(sql); index++ {
		// A character of four bytes in GB18030 counts as two pairs.
		if first := sql[index]; first < 0x80 || hasKatakana && 0xa1 <= first && first <= 0xdf {
			continue
		}
		if index++; sql[index] == '\\' {
			sql[index] = backslashMask
		}
	}
	summary := scan()
	for index, character := range sql {
		if character == backslashMask {
			sql[index] = '\\'
		}
	}
	unmask := func(text string) string { return strings.ReplaceAll(text, string([]byte{backslashMask}), `\`) }
	lists := [][]string{summary.SettingNames, summary.DeallocatedNames, summary.ExecutedNames}
	for index := range summary.Preparations {
		prepared := &summary.Preparations[index]
		prepared.Name, prepared.SQL, lists = unmask(prepared.Name), unmask(prepared.SQL), append(lists, prepared.Setup)
	}
	for _, list := range lists {
		for index, text := range list {
			list[index] = unmask(text)
		}
	}
	return summary
}
