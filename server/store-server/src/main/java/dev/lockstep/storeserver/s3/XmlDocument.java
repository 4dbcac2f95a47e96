package dev.lockstep.storeserver.s3;

import com.google.common.xml.XmlEscapers;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.request.S3Error;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** Builds a response document. */
final class XmlDocument {
  static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

  private static final String NAMESPACE = "http://s3.amazonaws.com/doc/2006-03-01/";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

  private final String name;
  private final StringBuilder content = new StringBuilder();

  XmlDocument(String name) {
    this.name = name;
  }

  static XmlDocument describeError(S3Error error) {
    return new XmlDocument("Error")
        .addText("Code", error.getCode().getWireName())
        .addText("Message", String.valueOf(error.getMessage()));
  }

  XmlDocument addText(String elementName, Object value) {
    // The attribute escaper also protects carriage returns, which parsers would normalize.
    return addElement(elementName, XmlEscapers.xmlAttributeEscaper().escape(value.toString()));
  }

  XmlDocument addModificationTime(String elementName, ObjectVersion version) {
    return addElement(
        elementName, TIME_FORMAT.format(Instant.ofEpochMilli(version.getLastModifiedMillis())));
  }

  XmlDocument addChild(XmlDocument child) {
    return addElement(child.name, child.content);
  }

  /** Returns the root element, without the declaration. */
  String renderRoot() {
    String attributes = name.equals("Error") ? "" : " xmlns=\"" + NAMESPACE + "\"";
    return "<" + name + attributes + ">" + content + "</" + name + ">";
  }

  private XmlDocument addElement(String elementName, CharSequence xml) {
    content.append('<').append(elementName).append('>').append(xml);
    content.append("</").append(elementName).append('>');
    return this;
  }
}
