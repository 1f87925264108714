package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.DepositRequest;
import example.woodhaven.escrowdb.v1.ErrorCause;
import example.woodhaven.escrowdb.v1.ErrorDetails;
import example.woodhaven.escrowdb.v1.GetAccountRequest;
import example.woodhaven.escrowdb.v1.OperationError;
import example.woodhaven.escrowdb.v1.Result;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Starts nodes and clients, and closes them after each test. */
@Timeout(60)
abstract class ClientFixture {
  static final DepositRequest DEPOSIT = DepositRequest.newBuilder().setAccountId("us.alice").setAmount(Long.MAX_VALUE).build();
  static final GetAccountRequest READ = GetAccountRequest.newBuilder().setId("us.alice").build();

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  FakeNode startNode(Message... unaryTypes) throws IOException {
    return addResource(new FakeNode(null, unaryTypes));
  }

  /** regions is the content of that object in an endpoints file. */
  EscrowClient openClient(ClientOptions options, String regions) {
    return addResource(EscrowClient.open(Endpoints.parse("{\"token\": \"secret\", \"regions\": {" + regions + "}}"), options));
  }

  EscrowClient openClient(FakeNode node) {
    return openClient(new ClientOptions(), formatRegion("us", formatNode(node, false)));
  }

  static String formatRegion(String name, String... nodes) {
    return "\"" + name + "\": {\"nodes\": [" + String.join(",", nodes) + "]}";
  }

  static String formatNode(FakeNode node, boolean isGateway) {
    return "{\"grpc\": \"127.0.0.1:" + node.getPort() + "\", \"gateway\": " + isGateway + "}";
  }

  static Result.Builder createError(Status.Code code) {
    return createError(code, ErrorCause.cause_unspecified);
  }

  static Result.Builder createError(Status.Code code, ErrorCause cause) {
    return Result.newBuilder().setError(
        OperationError.newBuilder().setCode(code.value()).setMessage("scripted").setDetails(ErrorDetails.newBuilder().setCause(cause)));
  }

  static <T extends Throwable> T assertFails(Class<T> type, CompletableFuture<?> future) {
    return assertInstanceOf(type, assertThrows(CompletionException.class, future::join).getCause());
  }

  /** The test's timeout ends the wait. */
  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
