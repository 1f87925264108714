# Requests with invalid HTTP framing executed deposits

**Found by** a model that did not write the code, on real processes. Seven kinds of malformed request each executed one, and h2spec failed 28 of its 145 cases.

**Cause.** The server uses the parsers of net/http and x/net, whose own servers make further checks.

**Fix.** HTTP/1.1 requires `Host`, and rejects `Transfer-Encoding` beside `Content-Length` or in HTTP/1.0. `ReadRequest` deletes those fields, so the connection keeps the raw header, and parses it again only for a
chunked request, one of HTTP/1.0, or one without a plain host. HTTP/2 validates fields with `httpguts`, and checks pseudo-header fields, trailers, `content-length` and frames for idle or closed streams.
`MetaHeadersFrame` has some of those checks, but allocates for each header, and ends the connection for one above the limit.

A panic in a responder's task, in the scan of timeouts, under a connection's mutex or in the receiver of a stream now ends only that connection or stream.

**h2spec 2.2.1** passes 143 cases on the JSON port and skips one, and passes 138 on the gRPC port. The others:

| Port | Case | Reason |
| --- | --- | --- |
| JSON | 3.5/2, an invalid preface | The port also serves HTTP/1.1, so it answers 400 before it closes. |
| gRPC | 5.1/8 and 9, 6.9.1/3, 8.1/1, 8.1.2.1/3, 8.1.2.6/1 and 2 | h2spec sends no gRPC request, so the node answers 415 and resets the stream before the faulty frame. RFC 9113, 5.1, has it ignore frames after that. The same code passes these cases on the JSON port. |

**Tests.** `malformed_test.go`, `FuzzHTTP1` and `TestPanicEndsOnlyItsConnection`. The fixtures now send `Host` and `:scheme`, and two tests expect the reset codes of the RFC in place of `CANCEL`.

**Cost.** A copy of each HTTP/1.1 header, and a pass over each HTTP/2 field; see [the cost of the API's checks](../api-checks.md). A health check that sends HTTP/1.1 without `Host` now gets 400.
