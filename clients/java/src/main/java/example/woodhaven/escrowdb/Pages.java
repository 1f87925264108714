package example.woodhaven.escrowdb;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.ListChangesRequest;
import example.woodhaven.escrowdb.v1.ListChangesResponse;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Lazy, blocking streams of pages. Each reads a page only when its consumer has finished the previous one. */
final class Pages {
  private static final long FEED_POLL_INTERVAL_MILLIS = 100;

  private Pages() {}

  static <R extends Message> Stream<R> streamPages(Message firstRequest, Function<Message, CompletableFuture<R>> readPage) {
    return Streams.stream(new AbstractIterator<R>() {
      private Message request = firstRequest;

      @Override
      protected R computeNext() {
        if (request == null) {
          return endOfData();
        }
        R page = awaitResult(readPage.apply(request));
        String pageToken = Methods.getText(page, "next_page_token");
        request = pageToken.isEmpty() ? null : Methods.setText(request, "page_token", pageToken);
        return page;
      }
    });
  }

  static Stream<ListChangesResponse> followChanges(
      ListChangesRequest firstRequest, Function<ListChangesRequest, CompletableFuture<ListChangesResponse>> readPage) {
    return Streams.stream(new AbstractIterator<ListChangesResponse>() {
      private ListChangesRequest request = firstRequest;
      private boolean isCaughtUp;

      @Override
      protected ListChangesResponse computeNext() {
        if (isCaughtUp) {
          awaitResult(new CompletableFuture<>().completeOnTimeout(null, FEED_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
        }
        ListChangesResponse page = awaitResult(readPage.apply(request));
        // While a region waits for missing history, has_more is set and the cursor may stay the same.
        isCaughtUp = !page.getHasMore() || page.getNextCursor().equals(request.getCursor());
        request = request.toBuilder().setCursor(page.getNextCursor()).clearStartTime().build();
        return page;
      }
    });
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw (EscrowException) e.getCause();
    } catch (InterruptedException e) {
      future.cancel(false);
      Thread.currentThread().interrupt();
      throw new CancellationException("the thread was interrupted");
    }
  }
}
