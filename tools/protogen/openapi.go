package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/getkin/kin-openapi/openapi2"
	"github.com/getkin/kin-openapi/openapi2conv"
	"github.com/getkin/kin-openapi/openapi3"
	"google.golang.org/protobuf/types/descriptorpb"
)

// convertToOpenAPI3 converts the output of protoc-gen-openapiv2 for source, and adds what the server does beyond
// grpc-gateway's defaults.
func convertToOpenAPI3(swagger []byte, source *descriptorpb.FileDescriptorProto) ([]byte, error) {
	var version2 openapi2.T
	if err := json.Unmarshal(swagger, &version2); err != nil {
		return nil, err
	}
	document, err := openapi2conv.ToV3(&version2)
	if err != nil {
		return nil, err
	}
	document.Components.SecuritySchemes["bearer"].Value = openapi3.NewSecurityScheme().WithType("http").WithScheme("bearer")
	messages := map[*openapi3.Schema]*descriptorpb.DescriptorProto{}
	for _, message := range source.MessageType {
		if schema := document.Components.Schemas["v1"+message.GetName()]; schema != nil {
			messages[schema.Value] = message
		}
	}
	for _, path := range document.Paths.Map() {
		for _, operation := range path.Operations() {
			if body := operation.RequestBody; body != nil {
				body.Value.Extensions = nil
				rejectUnknownFields(body.Value.Content.Get("application/json").Schema)
			}
			for _, response := range operation.Responses.Map() {
				describeResponse(response.Value.Content.Get("application/json").Schema.Value, messages)
			}
		}
	}
	transfer, capture := document.Components.Schemas["LedgerTransferBody"].Value, document.Components.Schemas["LedgerCaptureHoldBody"].Value
	transfer.OneOf, capture.AnyOf = listPayeeForms(transfer, "to", "amount"), listPayeeForms(capture, "amount")
	// A transfer has no field of the other form, except with its zero value.
	transfer.OneOf[0].Value.WithProperty("payees", openapi3.NewArraySchema().WithItems(openapi3.NewSchema()).WithMaxItems(0))
	transfer.OneOf[1].Value.WithProperty("to", openapi3.NewStringSchema().WithMaxLength(0)).WithProperty("amount", openapi3.NewStringSchema().WithEnum("0"))
	addStatementCSV(document)
	addRetryableResponses(document)
	if err := document.Validate(context.Background()); err != nil {
		return nil, fmt.Errorf("validate the OpenAPI document: %w", err)
	}
	content, err := json.MarshalIndent(document, "", "  ")
	return append(content, '\n'), err
}

// rejectUnknownFields closes a request's schema and the messages below it. The answer in a replay stays open, since responses
// share its schema and may gain fields.
func rejectUnknownFields(schema *openapi3.SchemaRef) {
	if schema == nil || strings.HasSuffix(schema.Ref, "/v1WriteResponse") {
		return
	}
	if rejectUnknownFields(schema.Value.Items); schema.Value.Type.Is(openapi3.TypeObject) && schema.Value.AdditionalProperties.Schema == nil {
		schema.Value.WithoutAdditionalProperties()
	}
	for _, property := range schema.Value.Properties {
		rejectUnknownFields(property)
	}
}

// addRetryableResponses lists the statuses after which the outcome is unknown, so that generated clients can tell them from other errors.
func addRetryableResponses(document *openapi3.T) {
	content := document.Paths.Value("/v1/status").Get.Responses.Default().Value.Content
	retryAfter := openapi3.Parameter{Description: "Seconds to wait before the retry.", Schema: openapi3.NewIntegerSchema().NewRef()}
	document.Components.Responses = openapi3.ResponseBodies{}
	for statusCode, name := range map[int]string{
		http.StatusTooManyRequests: "Overloaded", http.StatusServiceUnavailable: "Unavailable", http.StatusGatewayTimeout: "Timeout",
	} {
		response := openapi3.NewResponse().WithContent(content).WithDescription(name + ". A write's outcome is unknown; retry with the same ID and body.")
		if statusCode == http.StatusTooManyRequests {
			response.Headers = openapi3.Headers{"Retry-After": {Value: &openapi3.Header{Parameter: retryAfter}}}
		}
		document.Components.Responses[name] = &openapi3.ResponseRef{Value: response}
		for _, path := range document.Paths.Map() {
			for _, operation := range path.Operations() {
				operation.Responses.Set(strconv.Itoa(statusCode), &openapi3.ResponseRef{Ref: "#/components/responses/" + name, Value: response})
			}
		}
	}
}

// describeResponse adjusts schema and the schemas below it: the server writes every field that is not `optional`,
// never writes an unspecified enum value, and writes Reason.none as "".
func describeResponse(schema *openapi3.Schema, messages map[*openapi3.Schema]*descriptorpb.DescriptorProto) {
	if schema.Items != nil {
		describeResponse(schema.Items.Value, messages)
	}
	schema.Default = nil
	schema.Enum = slices.DeleteFunc(schema.Enum, func(value any) bool { return strings.HasSuffix(value.(string), "_unspecified") })
	if index := slices.Index(schema.Enum, "none"); index >= 0 {
		schema.Enum[index] = ""
	}
	schema.Required = nil
	for _, field := range messages[schema].GetField() {
		if !field.GetProto3Optional() {
			schema.Required = append(schema.Required, field.GetName())
		}
		describeResponse(schema.Properties[field.GetName()].Value, messages)
	}
}

// listPayeeForms returns the alternatives of a body: with the properties plainNames, or with payees. They repeat the properties'
// types, since generators ignore a bare list of required names.
func listPayeeForms(body *openapi3.Schema, plainNames ...string) openapi3.SchemaRefs {
	plain, payees := openapi3.NewObjectSchema().WithRequired(plainNames), openapi3.NewArraySchema().WithMinItems(1)
	for _, name := range plainNames {
		plain.WithPropertyRef(name, body.Properties[name])
	}
	payees.Items = body.Properties["payees"].Value.Items
	return openapi3.SchemaRefs{plain.NewRef(), openapi3.NewObjectSchema().WithRequired([]string{"payees"}).WithProperty("payees", payees).NewRef()}
}

func addStatementCSV(document *openapi3.T) {
	const statementPath = "/v1/accounts/{account_id}/statement"
	operation := *document.Paths.Value(statementPath).Get
	operation.OperationID, operation.Summary = "Ledger_GetStatementCsv", "Returns all pages of a statement as CSV."
	operation.Parameters = slices.DeleteFunc(slices.Clone(operation.Parameters), func(parameter *openapi3.ParameterRef) bool {
		return strings.HasPrefix(parameter.Value.Name, "page_") || parameter.Value.Name == "newest_first"
	})
	operation.Responses = openapi3.NewResponses(openapi3.WithName("default", operation.Responses.Default().Value))
	operation.AddResponse(http.StatusOK, openapi3.NewResponse().WithDescription("UTF-8 with a byte order mark.").
		WithContent(openapi3.NewContentWithSchema(openapi3.NewStringSchema(), []string{"text/csv"})))
	document.AddOperation(statementPath+".csv", http.MethodGet, &operation)
}
