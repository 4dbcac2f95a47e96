package dev.lockstep.storeserver.s3;

import static java.util.Objects.requireNonNull;

import dev.lockstep.storeserver.request.S3Error;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Reads request documents, which are flat lists of records. */
final class XmlRecords {
  private XmlRecords() {}

  static Element parseRoot(byte[] document) throws IOException {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder builder = factory.newDocumentBuilder();
      builder.setErrorHandler(new DefaultHandler());
      return builder.parse(new ByteArrayInputStream(document)).getDocumentElement();
    } catch (SAXException e) {
      throw createMalformedError(String.valueOf(e.getMessage()));
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
  }

  static List<Element> findElements(Element parent, String name) {
    NodeList nodes = parent.getElementsByTagNameNS("*", name);
    return IntStream.range(0, nodes.getLength())
        .mapToObj(index -> (Element) requireNonNull(nodes.item(index)))
        .toList();
  }

  static String getText(Element parent, String name) {
    List<Element> elements = findElements(parent, name);
    if (elements.isEmpty()) {
      throw createMalformedError(parent.getLocalName() + " has no " + name);
    }
    return requireNonNull(elements.getFirst().getTextContent());
  }

  static S3Error createMalformedError(String problem) {
    return new S3Error(S3Error.Code.MALFORMED_X_M_L, problem);
  }
}
