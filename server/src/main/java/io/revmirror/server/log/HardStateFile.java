package io.revmirror.server.log;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.raft.model.HardState;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;
import java.util.List;

/** Reads and atomically replaces a node's term and vote. */
public final class HardStateFile {
  private HardStateFile() {}

  /** Returns the hard state, or {@link HardState#LOST} if the file is absent or damaged. */
  public static HardState readHardState(DataDirectory directory) throws IOException {
    ByteReader reader = directory.readState(DataDirectory.HARD_STATE_FILE);
    try {
      return reader == null
          ? HardState.LOST
          : new HardState(
              reader.readLong(),
              reader.readInt(),
              reader.readBoolean(),
              reader.hasRemaining() ? reader.readList(ByteReader::readLong) : List.of());
    } catch (MalformedDataException _) {
      return HardState.LOST; // A misdirected write of another state file has a valid checksum.
    }
  }

  /** Records durably that the disk cannot be trusted to have what it acknowledged. */
  public static void markDamaged(DataDirectory directory) throws IOException {
    writeHardState(directory, readHardState(directory).withDamaged(true));
  }

  static void writeHardState(DataDirectory directory, HardState state) throws IOException {
    directory.writeState(
        DataDirectory.HARD_STATE_FILE,
        new ByteWriter()
            .writeLong(state.term())
            .writeInt(state.votedFor())
            .writeBoolean(state.damaged())
            .writeList(state.lineage(), (incarnation, output) -> output.writeLong(incarnation)));
  }
}
