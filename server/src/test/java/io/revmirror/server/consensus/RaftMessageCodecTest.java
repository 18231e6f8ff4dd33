package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import io.revmirror.raft.message.Resignation;
import io.revmirror.raft.message.SyncNotice;
import io.revmirror.raft.message.TimeoutNow;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RaftMessageCodecTest {
  private static final LogPosition POSITION = new LogPosition(300, 4);
  private static final List<RaftMessage> MESSAGES =
      List.of(
          new AppendRequest(
              5,
              POSITION,
              List.of(new LogEntry(301, 5, EntryType.MEMBERSHIP, new byte[] {1, 2})),
              6,
              7,
              8,
              new AppendRequest.Admission(-9, 10),
              null),
          new AppendRequest(5, POSITION, List.of(), 6, 7, 8, null, null),
          new AppendRequest(
              5, POSITION, List.of(), 6, 7, 8, null, new AppendRequest.Fingerprint(-9, 10)),
          new AppendResponse(5, -6, true, 7, 8, 9, 11, new AppendResponse.Rejection(10, POSITION)),
          new AppendResponse(5, 6, false, 7, 8, 9, 11, null),
          new VoteRequest(5, VoteKind.COLD_START, -6, POSITION),
          new VoteRequest(5, VoteKind.COLD_START, -6, POSITION, -7),
          new VoteResponse(5, -6, true, -7, DiskState.DAMAGED, List.of(1, 300)),
          new ReadIndexRequest(5, -6, 7),
          new ReadIndexResponse(5, -6, 7, 8),
          new SyncNotice(5, -6, 7),
          new TimeoutNow(5),
          new Resignation(5));

  @Test
  void everyMessageTypeSurvivesARoundTrip() {
    assertThat(MESSAGES.stream().<Class<?>>map(Object::getClass))
        .containsOnly(RaftMessage.class.getPermittedSubclasses());
    for (RaftMessage message : MESSAGES) {
      assertThat(RaftMessageCodec.decode(RaftMessageCodec.encode(message)))
          .hasSameClassAs(message)
          .usingRecursiveComparison()
          .isEqualTo(message);
    }
  }

  /** A change needs a new {@code Hello.PEER_PROTOCOL_VERSION}, unless that one is unreleased. */
  @Test
  void encodingIsUnchanged() {
    assertThat(MESSAGES)
        .map(message -> HexFormat.of().formatHex(RaftMessageCodec.encode(message)))
        .containsExactly(
            "0005ac020401ad02050202010206070801fffffffffffffff70a",
            "0005ac02040006070800",
            "0a05fffffffffffffff7000000000000000aac02040006070800",
            "0105fffffffffffffffa010708090b010aac0204",
            "01050000000000000006000708090b00",
            "020502fffffffffffffffaac0204",
            "090502fffffffffffffffaac0204fffffffffffffff9",
            "0305fffffffffffffffa01fffffffffffffff9020201ac02",
            "0405fffffffffffffffa07",
            "0505fffffffffffffffa0708",
            "0805fffffffffffffffa07",
            "0605",
            "0705");
  }

  @Test
  void refusesTruncatedAndExtendedMessages() {
    for (RaftMessage message : MESSAGES) {
      byte[] bytes = RaftMessageCodec.encode(message);
      IntStream.rangeClosed(0, bytes.length + 1)
          .filter(length -> length != bytes.length)
          .forEach(
              length ->
                  assertThatThrownBy(() -> RaftMessageCodec.decode(Arrays.copyOf(bytes, length)))
                      .isInstanceOf(MalformedDataException.class));
    }
  }
}
