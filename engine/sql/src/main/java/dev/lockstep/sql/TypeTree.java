package dev.lockstep.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nesting of a DuckDB type name.
 *
 * @param name {@link #LIST}, a word such as {@code STRUCT}, or the whole name of a scalar type
 * @param fieldNames the names of a struct's or union's members; empty if they have none
 * @param children the types of the members, of a list's elements, or of a map's keys and values
 */
public record TypeTree(String name, List<String> fieldNames, List<TypeTree> children) {
  private static final String LIST = "LIST";

  /**
   * Returns the column type, without field ids.
   *
   * @param scalarTypes maps the name of any other type than a struct, list or map
   * @throws IllegalArgumentException if no column can have such fields or keys
   */
  public ColumnType toColumnType(Function<String, ColumnType> scalarTypes) {
    List<ColumnType> types = Lists.transform(children, child -> child.toColumnType(scalarTypes));
    return switch (name) {
      case LIST -> ColumnType.ofList(types.getFirst());
      case "MAP" -> ColumnType.ofMap(types.getFirst(), types.getLast());
      case "STRUCT" ->
          ColumnType.ofStruct(
              IntStream.range(0, types.size())
                  .mapToObj(i -> new ColumnType.Field(0, fieldNames.get(i), types.get(i)))
                  .toList());
      default -> scalarTypes.apply(name);
    };
  }

  public static TypeTree parse(String type) {
    return parse(Lexer.tokenize(type));
  }

  private static TypeTree parse(List<Token> tokens) {
    int last = tokens.size() - 1;
    if (tokens.get(last).matches("]")) {
      int bracketIndex = tokens.get(last - 1).matches("[") ? last - 1 : last - 2;
      return new TypeTree(LIST, List.of(), List.of(parse(tokens.subList(0, bracketIndex))));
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
    String name =
        children.isEmpty()
            ? tokens.stream().map(Token::text).collect(joining())
            : tokens.getFirst().text();
    return new TypeTree(name, names, children);
  }
}
