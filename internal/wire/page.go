package wire

// MaxPageBytes keeps a list in a response below the 4 MiB that gRPC clients accept by default. The difference covers
// the item that crosses the limit, the tag and length of each item, and the response's other fields.
const MaxPageBytes = 2 << 20
