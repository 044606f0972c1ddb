package dev.ratchet.directory.search;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.platform.Wording;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What may be logged of a search. It has no value, option or unknown name, since a client chose
 * those.
 *
 * @param lackedIndexes the {@code ratchetIndex} values that would narrow it
 */
public record SearchShape(String filter, List<String> lackedIndexes) {
  private static final int MAX_CHARS = 300;
  private static final int MAX_INDEXES = 8;

  static SearchShape of(Filter filter, PublishedState published) {
    return new SearchShape(
        textOf(filter),
        needed(filter, published) instanceof Set<String> all
            ? all.stream().limit(MAX_INDEXES).toList()
            : List.of());
  }

  public static String textOf(Filter filter) {
    String text = spell(filter);
    return Wording.shortened(text, MAX_CHARS);
  }

  private static String spell(Filter filter) {
    return switch (filter) {
      case Filter.And and -> spell('&', and.terms());
      // A class is compiled to a list of its subclasses.
      case Filter.Or or
          when !or.terms().isEmpty() && or.terms().stream().allMatch(SearchShape::isClass) ->
          spell(or.terms().getFirst());
      case Filter.Or or -> spell('|', or.terms());
      case Filter.Not not -> spell('!', List.of(not.term()));
      case Filter.Constant constant -> "(" + constant.truth().name().toLowerCase(Locale.ROOT) + ")";
      case Filter.Leaf leaf ->
          "("
              + (leaf.attr().type().known() ? leaf.attr().type().name() : "unknown")
              + test(leaf)
              + ")";
    };
  }

  /** Terms that look alike show once, so that lists of any length have one shape. */
  private static String spell(char operator, List<Filter> terms) {
    Set<String> shown = new LinkedHashSet<>();
    int chars = 0;
    for (int i = 0; i < terms.size() && chars <= MAX_CHARS; i++) {
      String term = spell(terms.get(i));
      shown.add(term);
      chars += term.length();
    }
    return "(" + operator + String.join("", shown) + (shown.size() < terms.size() ? "...)" : ")");
  }

  private static boolean isClass(Filter term) {
    return term instanceof Filter.Equal equal && equal.attr().type().equals(Types.OBJECT_CLASS);
  }

  private static String test(Filter.Leaf leaf) {
    return switch (leaf) {
      case Filter.Present _ -> "=*";
      case Filter.Equal _ -> "=?";
      case Filter.Range range -> range.greater() ? ">=?" : "<=?";
      case Filter.Substring part ->
          (part.initial() == null ? "=*" : "=?*")
              + (part.any().isEmpty() ? "" : "?*")
              + (part.last() == null ? "" : "?");
      case Filter.InChain _ -> ":" + Filter.InChain.OID + ":=?";
      case Filter.Extensible _ -> ":=?";
    };
  }

  /** Empty if the present indexes narrow it, and null if none could. */
  private static @Nullable Set<String> needed(Filter filter, PublishedState published) {
    return switch (filter) {
      case Filter.And and -> {
        Set<String> any = new LinkedHashSet<>();
        for (Filter term : and.terms()) {
          if (needed(term, published) instanceof Set<String> its) {
            if (its.isEmpty() && !(term instanceof Filter.Present)) {
              yield its;
            }
            any.addAll(its);
          }
        }
        yield any.isEmpty() ? null : any;
      }
      case Filter.Or or -> {
        Set<String> all = new LinkedHashSet<>();
        for (Filter term : or.terms()) {
          if (!(needed(term, published) instanceof Set<String> its)) {
            yield null;
          }
          all.addAll(its);
        }
        yield all;
      }
      case Filter _ when Planner.indexed(published, filter, false) -> Set.of();
      case Filter.Leaf leaf when !gainsByIndex(leaf.attr().type()) -> null;
      case Filter.Substring part when part.initial() == null ->
          Grams.usable(part) ? Set.of(part.attr().type().name() + " sub") : null;
      case Filter.Constant _, Filter.Not _, Filter.InChain _, Filter.Extensible _ -> null;
      case Filter.Leaf leaf -> Set.of(leaf.attr().type().name() + " eq");
    };
  }

  private static boolean gainsByIndex(AttributeType type) {
    return type.known()
        && Catalog.canIndex(type)
        && type.view() == null
        && !type.equals(Types.OBJECT_CLASS);
  }
}
