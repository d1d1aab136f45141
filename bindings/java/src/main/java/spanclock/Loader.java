package spanclock;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/** Loads the native part that the jar carries, or failing that, the one on the library path. */
final class Loader {
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private Loader() {}

  static void load() {
    try {
      loadCarried();
    } catch (IOException | UnsatisfiedLinkError carried) {
      try {
        System.loadLibrary("spanclock_jni");
      } catch (UnsatisfiedLinkError installed) {
        installed.addSuppressed(carried);
        throw installed;
      }
    }
  }

  /**
   * Fails where the temporary folder is read-only, or mounted noexec.
   *
   * <p>The JVM lends a file to one class loader at a time, and a copy is never unloaded. So system
   * properties keep the copies' names, and a class loader takes over one whose own has gone.
   */
  private static void loadCarried() throws IOException {
    URL carried = Loader.class.getResource("/libspanclock_jni.so");
    if (carried == null) throw new IOException("the jar has no libspanclock_jni.so");
    URLConnection connection = carried.openConnection();
    connection.setUseCaches(false); // another class loader may close the cached jar
    byte[] library;
    try (InputStream bytes = connection.getInputStream()) {
      library = bytes.readAllBytes();
    }
    String copies = "spanclock.native." + UUID.nameUUIDFromBytes(library) + ".";
    int copy = 0;
    for (String name; (name = System.getProperty(copies + copy)) != null; copy++) {
      try {
        loadAs(Files.createFile(Path.of(name), OWNER_ONLY), library);
        return;
      } catch (IOException | UnsatisfiedLinkError inUse) {
        // Try the next.
      }
    }
    Path file = Files.createTempFile("libspanclock_jni", ".so").toAbsolutePath();
    loadAs(file, library);
    System.setProperty(copies + copy, file.toString());
  }

  private static void loadAs(Path file, byte[] library) throws IOException {
    try {
      System.load(Files.write(file, library).toString());
    } finally {
      Files.delete(file);
    }
  }
}
