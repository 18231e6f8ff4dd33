package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds and sends one commit request. In values, {@code '} stands for a double quote. */
final class TestTransaction {
  private final TestLeader leader;
  private final TransactionId id;
  private final long readRevision;
  private final List<byte[]> readKeys = new ArrayList<>();
  private final List<ReadRange> readRanges = new ArrayList<>();
  private final List<Guard> guards = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private long acknowledgedSequence;
  private RetryTiming timing = RetryTiming.UNKNOWN;
  private Admission admission;
  private boolean readsCatalog;
  private boolean validatesOnlyRemovals;
  private long grantToken = Conflict.NO_GRANT;
  private List<Long> unresolvedSequences = List.of();

  TestTransaction(TestLeader leader, TransactionId id, long readRevision) {
    this.leader = leader;
    this.id = id;
    this.readRevision = readRevision;
  }

  static KeyRange getEntryRange(String firstField) {
    return KeyRange.ofPrefix(new IndexKeyBuilder().appendString(firstField).build());
  }

  static String assertFailure(Message reply, ErrorCode expectedCode) {
    assertThat(reply).isInstanceOf(Failure.class);
    assertThat(((Failure) reply).code()).as("%s", reply).isEqualTo(expectedCode);
    return ((Failure) reply).message();
  }

  TransactionId getId() {
    return id;
  }

  /** Acknowledges all earlier sequences, of which {@code unresolved} have unknown outcomes. */
  TestTransaction acknowledgeEarlier(TransactionId... unresolved) {
    acknowledgedSequence = id.sequence() - 1;
    unresolvedSequences = Stream.of(unresolved).map(TransactionId::sequence).toList();
    return this;
  }

  TestTransaction useGrant(Conflict conflict) {
    grantToken = conflict.grantToken();
    return this;
  }

  TestTransaction readCatalog() {
    readsCatalog = true;
    return this;
  }

  TestTransaction validateOnlyRemovals() {
    validatesOnlyRemovals = true;
    return readCatalog();
  }

  TestTransaction readKey(String key) {
    readKeys.add(Keys.fromString(key));
    return this;
  }

  TestTransaction readRange(int space, KeyRange range) {
    readRanges.add(new ReadRange(space, range));
    return this;
  }

  TestTransaction readEntry(IndexDefinition index, String firstField) {
    return readRange(index.id(), getEntryRange(firstField));
  }

  TestTransaction readRows(IndexDefinition index, String firstField) {
    return readEntry(index, firstField)
        .readRange(ReadRange.getUpdateSpace(index.id()), getEntryRange(firstField));
  }

  TestTransaction reportTiming(RetryTiming retryTiming) {
    timing = retryTiming;
    return this;
  }

  TestTransaction expireAfter(Duration timeout) {
    admission = new Admission(leader.getRuntime().nanoTime() + timeout.toNanos(), false, false);
    return this;
  }

  TestTransaction addGuard(Guard guard) {
    guards.add(guard);
    return this;
  }

  TestTransaction addWrite(Write write) {
    writes.add(write);
    return this;
  }

  TestTransaction putRow(String key, String value) {
    return addWrite(new Write.Put(Keys.fromString(key), Keys.fromString(value.replace('\'', '"'))));
  }

  TestTransaction deleteRow(String key) {
    return addWrite(new Write.Delete(Keys.fromString(key)));
  }

  /** Adds guards on absent keys, enough that a worker evaluates the request. */
  TestTransaction makeExpensive() {
    IntStream.range(0, 1200)
        .forEach(index -> addGuard(new Guard.KeyAbsent(Keys.fromString("absent/" + index))));
    return this;
  }

  /** Sends the request and commits nothing. */
  CompletableFuture<Message> submit() {
    return leader.submit(id.sessionId(), buildRequest());
  }

  Message call() {
    return leader.call(id.sessionId(), buildRequest());
  }

  long expectCommit() {
    Message reply = call();
    assertThat(reply).isInstanceOf(Committed.class);
    return ((Committed) reply).revision();
  }

  void expectConflict() {
    assertThat(call()).isInstanceOf(Conflict.class);
  }

  /** Returns the message of the expected failure. */
  String expectFailure(ErrorCode expectedCode) {
    return assertFailure(call(), expectedCode);
  }

  CommitRequest buildRequest() {
    return new CommitRequest(
        id,
        acknowledgedSequence,
        unresolvedSequences,
        readRevision,
        readKeys,
        readRanges,
        guards,
        writes,
        grantToken,
        false,
        timing,
        "",
        admission,
        readsCatalog,
        validatesOnlyRemovals);
  }
}
