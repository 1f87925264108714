package postings

import "woodhaven.example/escrowdb/internal/base/codec"

// AppendAuthor appends a Posting.Author. replayTokenName is empty unless the write is a replay, whose tokenName may be empty.
func AppendAuthor(buffer []byte, tokenName, replayTokenName string) []byte {
	return append(codec.AppendBytes(buffer, tokenName), replayTokenName...)
}

// DecodeAuthor is the inverse of AppendAuthor.
func DecodeAuthor(author []byte) (tokenName, replayTokenName string) {
	reader := codec.NewReader(author)
	return string(reader.ReadBytes()), string(reader.GetUnread())
}
