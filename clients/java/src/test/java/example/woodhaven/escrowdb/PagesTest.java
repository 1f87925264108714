package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Timestamp;
import example.woodhaven.escrowdb.v1.Hold;
import example.woodhaven.escrowdb.v1.ListChangesRequest;
import example.woodhaven.escrowdb.v1.ListChangesResponse;
import example.woodhaven.escrowdb.v1.ListHoldsRequest;
import example.woodhaven.escrowdb.v1.ListHoldsResponse;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

final class PagesTest extends ClientFixture {
  @Test
  void listContinuesAfterAnEmptyPage() throws IOException {
    Map<String, ListHoldsResponse.Builder> pages = Map.of(
        "", ListHoldsResponse.newBuilder().addHolds(Hold.newBuilder().setId("us.1")).setNextPageToken("a"),
        "a", ListHoldsResponse.newBuilder().setNextPageToken("b"),
        "b", ListHoldsResponse.newBuilder().addHolds(Hold.newBuilder().setId("us.2")));
    FakeNode node = startNode(ListHoldsRequest.getDefaultInstance(), ListHoldsResponse.getDefaultInstance());
    node.unaryScript = (request, call) -> FakeNode.sendResponse(call, pages.get(Methods.getText(request, "page_token")).build());
    assertEquals(List.of("us.1", "us.2"), openClient(node).streamHolds(ListHoldsRequest.getDefaultInstance()).map(Hold::getId).toList());
  }

  @Test
  void feedReplacesItsStartTimeByTheCursorAndEndsAtARestoreOrAnInterrupt() throws IOException {
    FakeNode node = startNode(ListChangesRequest.getDefaultInstance(), ListChangesResponse.getDefaultInstance());
    node.unaryScript = (message, call) -> {
      ListChangesRequest request = (ListChangesRequest) message;
      if (request.getCursor().equals("ac")) {
        call.close(Status.FAILED_PRECONDITION, new Metadata());
      } else {
        FakeNode.sendResponse(call, ListChangesResponse.newBuilder().setNextCursor(request.getCursor() + (request.hasStartTime() ? "a" : "c")).build());
      }
    };
    EscrowClient client = openClient(node);
    ListChangesRequest request = ListChangesRequest.newBuilder().setStartTime(Timestamp.newBuilder().setSeconds(1)).build();
    Iterator<ListChangesResponse> feed = client.followChanges(request).iterator();
    assertEquals("a", feed.next().getNextCursor());
    assertEquals("ac", feed.next().getNextCursor());
    assertThrows(RestoredException.class, feed::next);
    node.isPaused = true;
    Thread.currentThread().interrupt();
    assertThrows(CancellationException.class, () -> client.followChanges(request).findFirst());
    assertTrue(Thread.interrupted());
  }
}
