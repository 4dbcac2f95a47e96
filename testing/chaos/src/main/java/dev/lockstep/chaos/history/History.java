package dev.lockstep.chaos.history;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.chaos.model.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The events of one file. Their times are comparable with each other, but not across files. */
public record History(String name, List<Event> events) {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .registerSubtypes(Event.class.getPermittedSubclasses())
          .registerSubtypes(Operation.class.getPermittedSubclasses())
          .build();

  public History {
    events = List.copyOf(events);
  }

  public static History readFile(Path file) throws IOException {
    try (MappingIterator<Event> lines = MAPPER.readerFor(Event.class).readValues(file.toFile())) {
      return new History(file.toString(), lines.readAll());
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "%s is not a complete history: %s (%s)"
              .formatted(file, e.getOriginalMessage(), e.getLocation()),
          e);
    }
  }

  public <T> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
