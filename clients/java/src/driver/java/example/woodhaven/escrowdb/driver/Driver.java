package example.woodhaven.escrowdb.driver;

import com.google.common.base.CaseFormat;
import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.Descriptors;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import example.woodhaven.escrowdb.ClientOptions;
import example.woodhaven.escrowdb.Endpoints;
import example.woodhaven.escrowdb.EscrowClient;
import example.woodhaven.escrowdb.EscrowException;
import example.woodhaven.escrowdb.InvalidRequestException;
import example.woodhaven.escrowdb.RefusedException;
import example.woodhaven.escrowdb.UnknownOutcomeException;
import example.woodhaven.escrowdb.v1.LedgerProto;
import example.woodhaven.escrowdb.v1.ListChangesRequest;
import example.woodhaven.escrowdb.v1.ListChangesResponse;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The driver process of the conformance suite, whose README specifies the protocol. It uses only the client's public API. */
public final class Driver {
  private static final Gson GSON = new Gson();
  private static final PrintStream OUTPUT = new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);

  private final Map<String, EscrowClient> clients = new ConcurrentHashMap<>();

  private Driver() {}

  /** Runs the commands of stdin, each on a thread of its own. */
  public static void main(String[] arguments) throws IOException {
    Driver driver = new Driver();
    ExecutorService threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines()
        .forEach(line -> threads.execute(() -> driver.answerCommand(JsonParser.parseString(line).getAsJsonObject())));
    threads.shutdown();
  }

  private void answerCommand(JsonObject command) {
    JsonObject reply = new JsonObject();
    reply.add("tag", command.get("tag"));
    try {
      runCommand(command, reply);
    } catch (IOException | ReflectiveOperationException | RuntimeException e) {
      reply.add("error", describeError(e));
    }
    OUTPUT.println(reply);
  }

  private void runCommand(JsonObject command, JsonObject reply) throws IOException, ReflectiveOperationException {
    String name = command.get("command").getAsString();
    switch (name) {
      case "open" -> openClient(command);
      case "close" -> selectClient(command).close();
      case "call" -> reply.add("response", callMethod(command));
      case "list" -> reply.add("items", listItems(command));
      case "state" -> {
        EscrowClient client = selectClient(command);
        if (command.has("merge_token")) {
          client.mergeConsistencyToken(command.get("merge_token").getAsString());
        }
        reply.addProperty("token", client.getConsistencyToken());
        reply.addProperty("region", client.getCurrentRegion());
      }
      case "merge_tokens" -> reply.addProperty("token", EscrowClient.mergeTokens(GSON.fromJson(command.get("tokens"), String[].class)));
      case "load" -> new Load(command).runLoad(reply);
      default -> throw new IllegalArgumentException("unknown command " + name);
    }
  }

  private void openClient(JsonObject command) throws IOException {
    ClientOptions options = new ClientOptions();
    if (command.has("region")) {
      options.setRegion(command.get("region").getAsString());
    }
    if (command.has("failover_regions")) {
      options.setFailoverRegions(List.of(GSON.fromJson(command.get("failover_regions"), String[].class)));
    }
    if (command.has("record")) {
      options.setRecord(new FileOutputStream(command.get("record").getAsString(), true));
    }
    clients.put(command.get("client").getAsString(), EscrowClient.open(Endpoints.load(Path.of(command.get("endpoints").getAsString())), options));
  }

  private EscrowClient selectClient(JsonObject command) {
    EscrowClient client = clients.get(command.get("client").getAsString());
    if (command.has("timeout_ms")) {
      client = client.withTimeout(Duration.ofMillis(command.get("timeout_ms").getAsLong()));
    }
    return command.has("consistency_token") ? client.withConsistencyToken(command.get("consistency_token").getAsString()) : client;
  }

  private JsonElement callMethod(JsonObject command) throws IOException, ReflectiveOperationException {
    CompletableFuture<Message> future = selectClient(command).call(parseRequest(command), getPrototype(findMethod(command).getOutputType()));
    if (command.has("cancel_after_ms")) {
      CompletableFuture.delayedExecutor(command.get("cancel_after_ms").getAsLong(), TimeUnit.MILLISECONDS).execute(() -> future.cancel(false));
    }
    return formatMessage(future.join());
  }

  private JsonArray listItems(JsonObject command) throws IOException, ReflectiveOperationException {
    EscrowClient client = selectClient(command);
    Message request = parseRequest(command);
    Descriptors.Descriptor pageType = findMethod(command).getOutputType();
    Descriptors.FieldDescriptor itemField = pageType.getFields().stream().filter(Descriptors.FieldDescriptor::isRepeated).findFirst().orElseThrow();
    Iterator<? extends Message> pages =
        request instanceof ListChangesRequest feed ? client.followChanges(feed).iterator() : client.streamPages(request, getPrototype(pageType)).iterator();
    JsonArray items = new JsonArray();
    while (pages.hasNext()) {
      Message page = pages.next();
      for (Object item : (List<?>) page.getField(itemField)) {
        items.add(formatMessage((Message) item));
      }
      if (page instanceof ListChangesResponse changes && !changes.getHasMore()) {
        break;
      }
    }
    return items;
  }

  private static Descriptors.MethodDescriptor findMethod(JsonObject command) {
    return LedgerProto.getDescriptor().findServiceByName("Ledger").findMethodByName(command.get("method").getAsString());
  }

  private static Message getPrototype(Descriptors.Descriptor type) throws ReflectiveOperationException {
    return (Message) Class.forName(LedgerProto.class.getPackageName() + "." + type.getName()).getMethod("getDefaultInstance").invoke(null);
  }

  private static Message parseRequest(JsonObject command) throws IOException, ReflectiveOperationException {
    Message.Builder request = getPrototype(findMethod(command).getInputType()).newBuilderForType();
    JsonFormat.parser().merge(command.has("request") ? command.get("request").toString() : "{}", request);
    return request.build();
  }

  private static JsonElement formatMessage(Message message) throws IOException {
    return JsonParser.parseString(JsonFormat.printer().print(message));
  }

  private static JsonObject describeError(Throwable thrown) {
    Throwable error = thrown.getCause() instanceof EscrowException ? thrown.getCause() : thrown;
    String className = error.getClass().getSimpleName().replace("Exception", "");
    JsonObject description = new JsonObject();
    description.addProperty("kind", error instanceof InvalidRequestException ? "invalid"
        : error instanceof EscrowException ? CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, className) : "other");
    description.addProperty("message", error.toString());
    if (error instanceof EscrowException failure && failure.getDetails().hasRewind()) {
      description.addProperty("rewind_cursor", failure.getDetails().getRewind().getCursor());
    }
    if (error instanceof RefusedException refusal) {
      description.addProperty("id", refusal.getResponse().getId());
      description.addProperty("reason", refusal.getReason().name());
    } else if (error instanceof UnknownOutcomeException unknown) {
      description.addProperty("id", unknown.getId());
    }
    return description;
  }
}
