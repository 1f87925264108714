package example.woodhaven.escrowdb;

import com.google.protobuf.Descriptors;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.LedgerProto;
import example.woodhaven.escrowdb.v1.Operation;
import example.woodhaven.escrowdb.v1.OperationBatch;
import example.woodhaven.escrowdb.v1.Result;
import example.woodhaven.escrowdb.v1.ResultBatch;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds a request's RPC and fields in the API definition, so that a new RPC needs no code for its transport, ID or paging. */
final class Methods {
  private static final Descriptors.ServiceDescriptor SERVICE = LedgerProto.getDescriptor().findServiceByName("Ledger");
  private static final Map<Descriptors.Descriptor, Descriptors.MethodDescriptor> BY_REQUEST_TYPE =
      SERVICE.getMethods().stream().collect(Collectors.toMap(Descriptors.MethodDescriptor::getInputType, Function.identity()));
  private static final Map<Descriptors.Descriptor, FieldDescriptor> OPERATION_FIELDS = Operation.getDescriptor().getFields().stream()
      .filter(field -> field.getRealContainingOneof() != null).collect(Collectors.toMap(FieldDescriptor::getMessageType, Function.identity()));

  static final MethodDescriptor<OperationBatch, ResultBatch> EXECUTE = describeMethod(OperationBatch.getDefaultInstance(), ResultBatch.getDefaultInstance());

  private Methods() {}

  /** Throws IllegalArgumentException unless a unary RPC takes request and returns the type of response. */
  static void checkTypes(Message request, Message response) {
    Descriptors.MethodDescriptor method = BY_REQUEST_TYPE.get(request.getDescriptorForType());
    if (method == null || method.isClientStreaming() || method.isServerStreaming() || method.getOutputType() != response.getDescriptorForType()) {
      throw new IllegalArgumentException(
          "no RPC takes " + request.getDescriptorForType().getName() + " and returns " + response.getDescriptorForType().getName());
    }
  }

  static <Q extends Message, R extends Message> MethodDescriptor<Q, R> describeMethod(Q request, R response) {
    Descriptors.MethodDescriptor method = BY_REQUEST_TYPE.get(request.getDescriptorForType());
    return MethodDescriptor.newBuilder(ProtoUtils.marshaller(request), ProtoUtils.marshaller(response))
        .setType(method.isClientStreaming() ? MethodDescriptor.MethodType.BIDI_STREAMING : MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE.getFullName(), method.getName())).build();
  }

  /** Reports whether the Execute stream carries request. */
  static boolean isOperation(Message request) {
    return OPERATION_FIELDS.containsKey(request.getDescriptorForType());
  }

  static Operation.Builder wrapOperation(Message request) {
    return Operation.newBuilder().setField(OPERATION_FIELDS.get(request.getDescriptorForType()), request);
  }

  /** Returns the message in result, or null if it has none of a known type. */
  static Message unwrapResult(Result result) {
    FieldDescriptor field = Result.getDescriptor().findFieldByNumber(result.getResponseCase().getNumber());
    return field == null ? null : (Message) result.getField(field);
  }

  /** Returns the name of a field whose text has half of a surrogate pair, which the encoder would replace with "?", or null. */
  static String findMalformedText(Message message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      boolean isMessage = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      if (isMessage ? !field.isRepeated() && !message.hasField(field) : field.getJavaType() != FieldDescriptor.JavaType.STRING) {
        continue;
      }
      for (Object value : field.isRepeated() ? (List<?>) message.getField(field) : List.of(message.getField(field))) {
        String nestedName = isMessage ? findMalformedText((Message) value) : null;
        if (nestedName != null || !isMessage && hasUnpairedSurrogate((String) value)) {
          return isMessage ? field.getName() + "." + nestedName : field.getName();
        }
      }
    }
    return null;
  }

  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index += Character.charCount(text.codePointAt(index))) {
      if (Character.getType(text.codePointAt(index)) == Character.SURROGATE) {
        return true;
      }
    }
    return false;
  }

  static Message clearField(Message message, String name) {
    return message.toBuilder().clearField(message.getDescriptorForType().findFieldByName(name)).build();
  }

  static boolean hasField(Message message, String name) {
    return message.getDescriptorForType().findFieldByName(name) != null;
  }

  /** Returns the text of a string, enum or bool field, or the empty string if the message's type has none of that name. */
  static String getText(Message message, String name) {
    FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
    return field == null ? "" : message.getField(field).toString();
  }

  static Message setText(Message message, String name, String value) {
    return message.toBuilder().setField(message.getDescriptorForType().findFieldByName(name), value).build();
  }
}
