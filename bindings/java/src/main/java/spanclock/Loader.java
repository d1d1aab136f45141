package spanclock;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Loads the native part that the jar carries, or failing that, the one on the library path. */
final class Loader {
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

  /** Fails where the temporary folder is read-only, or mounted noexec. */
  private static void loadCarried() throws IOException {
    Path file = Files.createTempFile("libspanclock_jni", ".so");
    try (InputStream bytes = Loader.class.getResourceAsStream("/libspanclock_jni.so")) {
      if (bytes == null) throw new IOException("the jar has no libspanclock_jni.so");
      Files.write(file, bytes.readAllBytes());
      System.load(file.toAbsolutePath().toString());
    } finally {
      Files.delete(file);
    }
  }
}
