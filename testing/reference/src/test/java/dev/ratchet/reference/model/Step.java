package dev.ratchet.reference.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * One line of a history, such as {@code a modify p1 +mail=x}: a server, a verb and its words. Any
 * selection of a history's steps is a history too. docs/model.md lists the verbs.
 *
 * @param author the account that sends it, as in {@code a/p2}, or else {@code admin}
 */
public record Step(String server, String author, String verb, List<String> words) {
  public static Step parse(String line) {
    List<String> parts = List.of(line.strip().split(" +", -1));
    String[] where = parts.getFirst().split("/", 2);
    String author = where.length > 1 ? where[1] : Handles.ADMIN;
    return new Step(where[0], author, parts.get(1), parts.subList(2, parts.size()));
  }

  /** Lines that begin with "#" are comments. */
  public static List<Step> parseAll(String text) {
    return text.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(Step::parse)
        .toList();
  }

  /** The entry that a request is about, or the server that a pull is from. */
  public String subject() {
    return words.getFirst();
  }

  /** With the values that a new person's class requires. */
  public List<Edit> edits() {
    boolean addsPerson = verb.equals("add") && Handles.Kind.PERSON.has(subject());
    Stream<String> required = addsPerson ? Stream.of("+cn=someone", "+sn=one") : Stream.empty();
    return Stream.concat(required, words.stream().filter(Edit::isOne)).map(Edit::parse).toList();
  }

  public boolean says(String word) {
    return words.contains(word);
  }

  public Step withWords(List<String> others) {
    return new Step(server, author, verb, others);
  }

  @Override
  public String toString() {
    String where = author.equals(Handles.ADMIN) ? server : server + "/" + author;
    return (where + " " + verb + " " + String.join(" ", words)).strip();
  }
}
