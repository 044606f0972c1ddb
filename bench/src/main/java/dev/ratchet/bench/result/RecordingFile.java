package dev.ratchet.bench.result;

import dev.ratchet.bench.history.Event;
import dev.ratchet.bench.history.History;
import dev.ratchet.bench.history.IdSighting;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.history.Rejoin;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A recording as a compressed file. */
public final class RecordingFile {
  private static final String HEADER = "ratchet bench recording, format 3";

  private RecordingFile() {}

  public static void write(Recording recording, Path path) throws IOException {
    try (OutputStream file = Files.newOutputStream(path);
        var out = new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(file)))) {
      out.writeUTF(HEADER);
      out.writeLong(recording.fromSecond());
      out.writeLong(recording.toSecond());
      out.writeLong(recording.wrongAnswers());
      out.writeLong(recording.savedAlone());
      out.writeInt(recording.notes().size());
      for (var note : recording.notes().entrySet()) {
        out.writeUTF(note.getKey());
        out.writeLong(note.getValue());
      }
      for (Kind kind : Kind.values()) {
        recording.series(kind).write(out);
      }
      out.writeInt(recording.shares().size());
      for (var share : recording.shares().entrySet()) {
        out.writeUTF(share.getKey().kind().name());
        out.writeUTF(share.getKey().server());
        share.getValue().write(out);
      }
      write(recording.history(), out);
    }
  }

  /** Adds the file's content to {@code recording}. */
  public static void readInto(Recording recording, Path path) throws IOException {
    try (InputStream file = Files.newInputStream(path);
        var in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(file)))) {
      if (!in.readUTF().equals(HEADER)) {
        throw new IOException(path + " is not a " + HEADER);
      }
      recording.cover(in.readLong(), in.readLong());
      recording.countWrongAnswers(in.readLong());
      recording.countSavedAlone(in.readLong());
      for (int left = in.readInt(); left > 0; left--) {
        recording.note(in.readUTF(), in.readLong());
      }
      for (Kind kind : Kind.values()) {
        recording.series(kind).read(in);
      }
      for (int left = in.readInt(); left > 0; left--) {
        recording.series(Kind.valueOf(in.readUTF()), in.readUTF()).read(in);
      }
      read(recording.history(), in);
    } catch (ZipException | EOFException e) {
      throw new IOException(path + " is cut short, or is not a " + HEADER, e);
    }
  }

  private static void write(History history, DataOutput out) throws IOException {
    out.writeInt(history.events().size());
    for (Event event : history.events()) {
      out.writeLong(event.session());
      out.writeUTF(event.key().kind().name());
      out.writeLong(event.key().number());
      out.writeUTF(event.type().name());
      out.writeLong(event.value());
      out.writeLong(event.micros());
    }
    out.writeInt(history.identities().size());
    for (IdSighting identity : history.identities()) {
      out.writeUTF(identity.dn());
      out.writeUTF(identity.id());
    }
    out.writeInt(history.rejoins().size());
    for (Rejoin rejoin : history.rejoins()) {
      out.writeUTF(rejoin.server());
      out.writeUTF(rejoin.cause().name());
      out.writeDouble(rejoin.seconds());
      out.writeUTF(rejoin.idBefore());
      out.writeUTF(rejoin.idAfter());
      out.writeBoolean(rejoin.stale());
    }
  }

  private static void read(History history, DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      long session = in.readLong();
      Key key = new Key(Key.Kind.valueOf(in.readUTF()), in.readLong());
      Event.Type type = Event.Type.valueOf(in.readUTF());
      history.events().add(new Event(session, key, type, in.readLong(), in.readLong()));
    }
    for (int left = in.readInt(); left > 0; left--) {
      history.identities().add(new IdSighting(in.readUTF(), in.readUTF()));
    }
    for (int left = in.readInt(); left > 0; left--) {
      String server = in.readUTF();
      Rejoin.Cause cause = Rejoin.Cause.valueOf(in.readUTF());
      double seconds = in.readDouble();
      history
          .rejoins()
          .add(new Rejoin(server, cause, seconds, in.readUTF(), in.readUTF(), in.readBoolean()));
    }
  }
}
