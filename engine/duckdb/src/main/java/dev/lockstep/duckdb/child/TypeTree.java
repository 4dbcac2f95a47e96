package dev.lockstep.duckdb.child;

import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nesting of a DuckDB type name.
 *
 * @param fieldNames the names of a struct's or union's members; empty if they have none
 * @param children the types of the members, of a list's elements, or of a map's keys and values
 */
record TypeTree(List<String> fieldNames, List<TypeTree> children) {
  static TypeTree parse(String type) {
    return parse(Lexer.tokenize(type));
  }

  private static TypeTree parse(List<Token> tokens) {
    int last = tokens.size() - 1;
    if (tokens.get(last).matches("]")) {
      int bracketIndex = tokens.get(last - 1).matches("[") ? last - 1 : last - 2;
      return new TypeTree(List.of(), List.of(parse(tokens.subList(0, bracketIndex))));
    }
    List<String> names = new ArrayList<>();
    List<TypeTree> children = new ArrayList<>();
    boolean hasNames = Stream.of("STRUCT", "UNION").anyMatch(tokens.getFirst()::matches);
    if (hasNames || Stream.of("MAP", "TUPLE").anyMatch(tokens.getFirst()::matches)) {
      for (int start = 2, depth = 0, i = 2; i <= last; i++) {
        if (i > start && (i == last || (depth == 0 && tokens.get(i).matches(",")))) {
          if (hasNames) {
            names.add(tokens.get(start++).getUnquotedText());
          }
          children.add(parse(tokens.subList(start, i)));
          start = i + 1;
        }
        depth += tokens.get(i).getNestingChange();
      }
    }
    return new TypeTree(names, children);
  }
}
