package example.woodhaven.escrowdb;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/** Writes the record on a thread of its own. The lines that arrive during one write share the next, so a stream that syncs costs only latency. */
final class Recorder {
  private static final JsonFormat.Printer PRINTER = JsonFormat.printer().preservingProtoFieldNames().omittingInsignificantWhitespace();

  private final OutputStream stream;
  private final BlockingQueue<Line> queue = new LinkedBlockingQueue<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(new ThreadFactoryBuilder().setNameFormat("escrowdb-record").setDaemon(true).build());
  /** The last write has failed, and may have left a part of a line. */
  private boolean mayBeTorn;

  private record Line(String text, CompletableFuture<Void> written) {}

  Recorder(OutputStream stream) {
    this.stream = stream;
  }

  /** Queues a line, in which answer may be null. It throws IllegalArgumentException for a request that has no JSON form. */
  CompletableFuture<Void> appendLine(Message request, Message answer) {
    String text = "{\"request\":" + formatJson(Methods.wrapOperation(request).build()) + ",\"answer\":"
        + (answer == null ? "null" : formatJson(answer)) + "}\n";
    Line line = new Line(text, new CompletableFuture<>());
    queue.add(line);
    writer.execute(this::writeLines);
    return line.written();
  }

  /** Returns once every queued line is written. */
  void close() {
    writer.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(writer);
  }

  private static String formatJson(Message message) {
    try {
      return PRINTER.print(message);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private void writeLines() {
    List<Line> lines = new ArrayList<>();
    if (queue.drainTo(lines) == 0) {
      return;
    }
    StringBuilder text = new StringBuilder(mayBeTorn ? "\n" : "");
    lines.forEach(line -> text.append(line.text()));
    try {
      mayBeTorn = true;
      stream.write(text.toString().getBytes(StandardCharsets.UTF_8));
      stream.flush();
      mayBeTorn = false;
      lines.forEach(line -> line.written().complete(null));
    } catch (IOException | RuntimeException e) {
      lines.forEach(line -> line.written().completeExceptionally(e));
    }
  }
}
